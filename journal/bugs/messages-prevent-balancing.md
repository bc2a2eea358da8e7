# Cursor and audio were no load for balancing

- **Found by:** An independent reading of the code; reproduced in a unit test only.
- **Symptom:** A full uplink with much cursor and audio traffic stayed under the load at which sessions are asked to move.
- **Cause:** Messages are charged to a session's share, but the gateway's load and the session's offered rate counted only frames.
- **Fix:** Balancing counts the messages in both.
- **Cost:** None.
- **Test:** `VideoFlowTest.MessagesAreLoadForBalancing`.
