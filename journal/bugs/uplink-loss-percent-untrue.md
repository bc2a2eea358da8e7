# `uplink_loss_percent` was the loss of the active sessions

- **Found by:** independent test of status and metrics.
- **Symptom:** it was 0 on an uplink that lost 15% once the sessions had left, and 7.5 on a lossless one with lossy
  clients.
- **Cause:** the probes that compare two gateways did not feed it.
- **Fix:** `UplinkLossMeter` reports the probes' excess loss. The two cases read 15.5 and at most 0.5.
- **Cost:** none. Under 4% of loss, or with one gateway, no comparison runs, and the clients' common loss counts as the
  uplink's.
- **Tests:** `UplinkLossMeterTest`. `HealthMonitorTest.KnownBugClientsOwnLossCountsAsUplinkLossWithoutSecondGateway` shows what
  remains.
