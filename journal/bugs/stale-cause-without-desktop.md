# An admitted client kept reporting its last error

- **Found by:** An independent test of the C API.
- **Symptom:** `REFUSED` with `version_mismatch` lasted until a desktop arrived.
- **Cause:** Only an activation replaced an error. The same held for `fleet_full`.
- **Fix:** An error ends when a gateway admits the end, and `fleet_full` when a gateway has a slot.
- **Cost:** None.
- **Test:** `SessionLifecycleTest.AdmissionClearsTheLastErrorWithoutDesktop`,
  `DesktopSessionTest.ReportsFullFleetOnlyWhileGatewaysAreFull`.
