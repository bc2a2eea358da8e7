# A socket overflow was reported as `network_loss`

- **Found by:** The fault search (K9, seed 97005104).
- **Symptom:** After a pause of the client, a frame was lost as `network_loss`, although the link had dropped nothing.
- **Cause:** The reason came from the newest gap, which was a repair that had been overtaken 1.6 ms earlier.
- **Fix:** A gap that may still be reordering yields to an overflow within the frame deadline.
- **Cost:** A true loss in the last 10 to 30 ms before such a verdict is reported as the overflow.
- **Test:** `ReceiveHistoryTest.ReorderedRepairDoesNotHideTheOverflowOfAFrame`, and that seed.
