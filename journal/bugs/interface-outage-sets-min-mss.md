# A short loss of the client's interface counted as an MTU black hole

- **Found by:** an independent test of the endpoint fixes.
- **Symptom:** After outages of 0.8 to 1.8 s, 6 of 6 tunnelled clients kept an MSS of 536 for the rest of their session.
- **Cause:** The [fix for a client's pause](client-pause-hides-mtu-fall.md) required a segment in flight. Without a route,
  the kernel queues the bytes and transmits none.
- **Fix:** Unsent bytes count as unacknowledged (`SIOCOUTQ`).
- **Cost:** None.
- **Test:** `TcpSocketTest.UnsentBytesCountAsUnacknowledged`.
