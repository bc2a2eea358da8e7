# A desktop's long pause was blamed on its gateway

- **Found by:** an independent test that checked its record of a fleet under faults.
- **Symptom:** After a pause of over 10 s, 1 to 3 frames were lost as `gateway_failed` on a healthy fleet.
- **Cause:** The gateway closed the idle stream, and the desktop saw the reset without the `Close`.
- **Fix:** A gap of 10 s in the desktop's own heartbeats excludes a gateway fault, until a later heartbeat is echoed.
- **Cost:** A gateway that fails during such a pause costs frames as `connection_lost`.
- **Test:** `FrameOutcomesTest.BlamesNoGatewayForResetAfterLongPauseOfTheDesktop`.
