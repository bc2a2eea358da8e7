# A fast mouse on a long path delayed all input by seconds

- **Found by:** An independent test of the C API.
- **Symptom:** At 300 ms one way, 1,000 events a second built a backlog.
- **Cause:** The window was 8,000 bytes at any round trip.
- **Fix:** It grows to what the rate limit sends in one round trip.
- **Cost:** None, since the rate limit still paces a retransmission.
- **Test:** `DistantEndTest.FastMouseOfDistantClientBuildsNoBacklog`.
