# An outage of the access link was blamed on the client's device

- **Found by:** independent test of status and metrics.
- **Symptom:** two cuts of 4 s gave `client_s` 7.
- **Cause:** every silence counted as a slow client.
- **Fix:** silent seconds are recorded once the client reports again. Its count of heartbeats shows whether it was
  running.
- **Cost:** a silence that never ends is recorded under no bottleneck.
- **Tests:** `ReportedStatusTest.OutageOfTheClientsLinkCountsAsAccessLink` and `PauseOfTheClientCountsAsClient`.
