# Requests that waited for a silent gateway could occupy every admin thread

- **Found by:** a calculation in a review: about 800 changes a second.
- **Symptom:** Revocations, tokens and health checks would wait behind them.
- **Cause:** All routes shared one limit.
- **Fix:** Other requests get 503 once 896 of the 1,024 threads run them.
- **Cost:** A burst of more such requests is refused, not queued.
- **Test:** `HttpServerTest.BlockedRequestsLeaveThreadsForUrgentOnes`.
