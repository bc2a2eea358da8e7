# An old desktop that reached a gateway before the client closed both desktops

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** After an outage, the client activated the older of two desktops. Both closed as `replaced`.
- **Cause:** The gateway forwarded a stored key share with the age that the desktop had when it sent it.
- **Fix:** The gateway adds the time for which it has stored the share.
- **Cost:** A gateway decodes one end-to-end message. The fault remains at a gateway that runs 0.2.0.
- **Test:** `DesktopOrderTest.OlderDesktopThatAttachesBeforeTheClientCannotTakeOver`.
