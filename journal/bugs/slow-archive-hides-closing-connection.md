# A slow archive hid a connection that closed during the query

- Found by: an independent test of the ledger.
- Symptom: A total fell from 2,488 datagrams to 95.
- Cause: Whole log files were chosen for skipping before the slots were read.
- Fix: The reader skips only the archived bytes, and lists the files after it has read the slots.
- Cost: None.
- Test: `LedgerTest.ReaderFindsARecordThatLeftItsSlotAfterTheWatermarksWereRead`.
