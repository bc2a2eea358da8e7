# A mouse overloaded a slow upstream

- **Found by:** An independent test of the C API.
- **Symptom:** At 0.4 Mbps, input was 1.3 s late and half of the audio was lost.
- **Cause:** The client sent 125 batches a second on any link, and their overhead exceeded it.
- **Fix:** Once acknowledgments take 80 ms more than their minimum, it sends a third as many for 10 s. The same case
  then has at most 0.18 s of delay and loses no audio.
- **Cost:** Up to 16 ms more delay for a fast mouse behind a queue.
- **Test:** `InputTest.SendsFewerBatchesBehindGrowingQueue`.
