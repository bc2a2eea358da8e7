# A desktop that paused during its first activation applied old input

- **Found by:** An independent check of a recorded load.
- **Symptom:** Events were applied 9 s late, after the client had reported them as unconfirmed.
- **Cause:** The 5 s timeout began only with the first contact.
- **Fix:** Before that contact, a 5 s pause of the desktop's own process resets the stream.
- **Cost:** None.
- **Test:** `InputTest.DropsEventsThatWaitedThroughDesktopPauseBeforeFirstContact`.
