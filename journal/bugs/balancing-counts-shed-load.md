# Balancing counted shed frames as load

- **Found by:** An independent test of the core.
- **Symptom:** A gateway that sent 0.5 of 30 Mbps refused balancing moves.
- **Cause:** Its load included what an encoder offered beyond its link or token.
- **Fix:** Balancing uses the offered rates within those limits. Status still reports what is offered.
- **Cost:** None.
- **Test:** `VideoFlowTest.ShedFramesAreNoLoadForBalancing`.
