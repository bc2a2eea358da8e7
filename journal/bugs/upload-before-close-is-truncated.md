# Jitter made uploads slow, and a close then truncated them

- **Found by:** independent tests of the changes to paths and rates, and of the C API.
- **Symptom:** With 20 ms of jitter on a 20 Mbps upstream, 600 KB took 2.2 s in the median and often more than a close's 3 s.
  Release 0.2.0 took 0.8 s.
- **Cause:** Two delayed samples ended slow start. Since [it begins with two segments](upload-delays-input.md), jitter ended it at
  a very low rate.
- **Fix:** Upstream, it ends after 16 delayed samples in a row, during which the window does not grow. A prompt sample restores the
  withheld growth, up to 6 ms of the link's rate. The same upload takes 0.9 s on a virtual clock.
- **Cost:** The longest queue at an upload's start rises from 31 to 45 ms on a clean 20 Mbps link with a round trip of 70 ms, as in
  0.2.0. On 1 Mbps it stays under 60 ms.
- **Test:** `ReliableChannelsTest.JitterDoesNotEndSlowStart`.
- **Failed attempts:** Restoring all withheld growth doubled the queue on 1 Mbps.
