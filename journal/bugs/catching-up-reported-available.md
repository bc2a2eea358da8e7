# The metrics called a gateway available while it caught up

- **Found by:** independent test of status and metrics.
- **Symptom:** `vuora_availability{state="available"}` was 1 beside the status `catching_up`.
- **Cause:** status and metrics each derived the state.
- **Fix:** both use `get_gateway_state`, in which `draining` takes precedence.
- **Cost:** none.
- **Tests:** `MetricsTest.AvailabilityIsTheStateOfTheStatus`.
