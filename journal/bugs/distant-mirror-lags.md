# A distant mirror lacked more than the last 100 ms

- **Found by:** a review of the mirror, and a proxy that gave two gateways a round trip of 150 ms.
- **Symptom:** Updates left every 151 ms, with a gap of 306 to 330 ms every 5 s. A host loss together with both endpoints could lose that much.
- **Cause:** Each update waited for the previous reply. The mirror also closed the connection every 5 s, to limit the use of a removed key.
- **Fix:** Up to six updates are in flight. The mirror checks the connection's key before each further request, and no longer
  closes it by age. Updates then left every 75 ms, with a largest gap of 80 ms in 12 s.
- **Cost:** One key derivation for each update.
- **Limits:** A new connection takes about three round trips, which includes an idle gateway's first session. An update whose
  TCP segment was lost needs its host for the retransmission.
- **Tests:** `LedgerCopiesTest.MirrorUpdateDoesNotWaitForThePreviousReply` and `MirrorKeyTest`.
