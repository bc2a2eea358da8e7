# An older desktop that appeared in its successor's outage closed both

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** A desktop that the client had never met connected during a 12 s outage of a younger one. Both closed as
  `replaced`.
- **Cause:** A gateway orders desktops by age, and the client did by their first contact.
- **Fix:** A key share carries the desktop's age and its start on the wall clock. The client refuses a desktop that is older by both.
  The age alone is wrong after a delayed share or a hidden pause of the client, and the wall clock alone on a host with a wrong time.
  The gateway adds the start on its own wall clock, which can replace the desktop's as the second clock.
- **Cost:** About 25 bytes a connection. The fault remains if an end runs 0.2.0, or if the gateways' clocks reverse the order too.
- **Test:** `DesktopOrderTest`.
- **Failed attempts:** A separate stream message. A real client had accepted the older desktop before it read that.
  Comparing every key share by the gateway's clock made a real client refuse its own desktop, because two gateways give one instance
  slightly different times (`DesktopIsNeverOlderThanItself`).
