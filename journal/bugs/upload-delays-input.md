# The start of an upload delayed input

- **Found by:** An independent test of the C API.
- **Symptom:** Each upload delayed input by 170 to 190 ms on a 1 Mbps upstream.
- **Cause:** Slow start began with 16 segments, and its window kept growing behind a queue.
- **Fix:** Upstream, it begins with two segments, and stops growing and then ends behind less than one. The longest
  delay is 22 to 45 ms, where one segment takes 10 ms.
- **Cost:** An upload takes three more round trips to reach its rate.
- **Test:** `ReliableChannelsTest.StartsEachUploadWithShortQueueOnSlowLink`.
- **Failed attempts:** The smaller first window alone left 75 to 96 ms.
