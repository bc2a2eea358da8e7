# An outage of the desktop's link was reported as `gateway_failed`

- **Found by:** An independent check of a recorded load.
- **Symptom:** 133 frames of each session blamed healthy gateways.
- **Cause:** `gateway_failed` was the default branch for every other move cause.
- **Fix:** The reason is `connection_lost` if all gateways were silent together, if the gateway closed in order, or if
  it answered a new dial.
- **Cost:** The silent failure of a session's only gateway is `connection_lost` too, because no end can tell the two
  apart.
- **Test:** `FrameOutcomesTest.BlamesNoGatewayForOutageOfTheDesktopsLink`.
