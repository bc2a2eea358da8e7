# Upstream audio counts lacked a connection's last frames

- Found by: an independent test of the ledger.
- Symptom: A `complete` row had 755 of 798 received frames.
- Cause: The client books what the desktop reports, once a second, and closed without the last report.
- Fix: A closing client sends an empty audio packet, and waits for the report that answers it. A closing desktop stops
  receiving, and sends its report on the stream. Any other end marks the row's `audio_record` as `may_lack_tail`.
- Cost: A client's close during a call takes one more round trip.
- Test: `AudioRecordTest`.
