# An older desktop that appears in its successor's outage closes both

- **Found by:** An independent test of the endpoint fixes.
- **Symptom:** A desktop that the client had never met connected during a 12 s outage of a younger one. Both closed as
  `replaced`.
- **Cause:** A gateway orders desktops by age, and the client by their first contact.
- **Fix:** None. Both applications are told, and a new desktop resumes the session.
- **Test:** `DesktopOrderTest.KnownBugOlderDesktopTakesOverDuringOutageOfItsSuccessor`.
- **Rejected:** A stream message, sent with the activation, that gives the desktop's start relative to the client's. It
  passed on a virtual clock, but a real client had accepted the older desktop before it read that message. The client
  would have to get it before any activation.
