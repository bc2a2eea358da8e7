# Two late handovers moved counts across a range boundary

- Found by: an independent test of the ledger.
- Symptom: `--to` and `--from` contradicted `--history`.
- Cause: The last row before a boundary was the baseline, but a handover's row has only one record. Only one row after
  the range corrected it.
- Fix: A connection that crosses a boundary is read with all of its minutes. A bounded lookahead was rejected, because
  the resulting cumulative counts are not monotonic.
- Cost: Such a query reads hundreds of rows, not four, for each connection that crosses a boundary. Its time was not
  measured again.
- Test: `SqlArchiveTest.RangesOfArbitraryEntriesAgreeWithTheHistory`.
