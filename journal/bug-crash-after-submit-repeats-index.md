# A crash just after a submit repeats that frame's index

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** In 40 of 60 such restarts, a frame from before the first grant had the index that the client had just
  shown.
- **Cause:** By the code, the state file is written on another thread, after the frame has left.
- **Fix:** None yet. An index that is stored ahead would make the client report frames that never existed.
- **Test:** None yet.
