# Weights above 1 made a gateway congested and stopped overload moves

- **Found by:** An independent check of a recorded load.
- **Symptom:** With weight 10 on every token, six sessions stayed at 3.2 Mbps beside a gateway that had one session and was `congested`.
- **Cause:** Availability, a move's cause, its admission and `VuoraFairShareLow` compared the share of weight 1 with 4 Mbps.
  Admission also counted each of the destination's sessions as weight 1, so it could leave them under 4 Mbps.
- **Fix:** They use the lowest weight that is present, and a move's cause uses the session's own. Admission counts the
  weights of the flows that use them. The alert multiplies the share by `vuora_min_session_weight`.
- **Cost:** The changed alert does not fire for a 0.2.0 gateway, which lacks that metric.
- **Tests:** `EqualWeightTest`, `MovePlannerTest.DestinationCountsOnlyWeightsThatAreInUse`.
