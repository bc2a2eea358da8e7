# Messages exceeded a token's limit, and their debt froze the picture

- **Found by:** An independent test of the core.
- **Symptom:** A 1,000 Hz pointer sent 1.24 Mbps under a limit of 0.5, and the picture stayed frozen for 9 s after it
  stopped.
- **Cause:** Messages were charged to the limit without waiting for it, and the debt had no bound.
- **Fix:** The cursor gets about a quarter of the least of the session's share, link and token. Audio gets 40% of the
  token's limit. The debt is at most 250 ms.
- **Cost:** On a session of under 5 Mbps, a 1,000 Hz pointer is coalesced. Audio beyond its part is dropped and counted.
- **Test:** `VideoFlowTest.CursorAndAudioStayWithinTokenLimitAndLeaveAPicture`.
- **Failed attempts:** With half for audio and a quarter for the cursor, 0.5 Mbps left too little for the headers of 60
  frames a second.
