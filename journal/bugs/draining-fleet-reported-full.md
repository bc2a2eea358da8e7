# A draining fleet was reported as full

- **Found by:** An independent check of a recorded load.
- **Symptom:** Both ends got `fleet_full` with no slot in use.
- **Cause:** A draining gateway counted as a full one.
- **Fix:** `fleet_full` needs a gateway that is full. Otherwise the desktop is `CONNECTING` with the cause `drain`.
- **Cost:** None.
- **Test:** `DesktopSessionTest.ReportsFullFleetOnlyWhileGatewaysAreFull`.
