# Input was discarded after an outage although the picture was back

- **Found by:** Independent tests of a recorded load and of the C API (input-lost-after-outage-ends).
- **Symptom:** After an outage of over 5 s, events were not applied for up to 1.6 s.
- **Cause:** The client learned of the desktop's new input stream only over TCP, which was still in back-off.
- **Fix:** The desktop names the stream in an `InputAcknowledgment` datagram, at the first contact and for each outdated
  batch. The client takes the higher id.
- **Cost:** None. A 0.2.0 client ignores that acknowledgment.
- **Test:** `SessionLifecycleTest.AppliesInputAfterLongOutageWhileTheStreamIsStillStalled`.
