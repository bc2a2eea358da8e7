# A successor's early crash makes the next desktop repeat indexes

**Found by.** Independent test of the rate and slot fixes

**How it showed.** A successor was killed between its admission and its activation, together with its predecessor. The next desktop
returned 12 indexes that the client had shown.

**Cause.** The link to the predecessor's state file is removed at the admission, before the predecessor's position is saved.

**Fix.** A desktop keeps a second link to that file, with `.predecessor` in its name, until it has saved the position at its activation. A start
that finds this link takes the higher of the two frame positions, and nothing else from it.

**Cost.** One more name in the state directory during a takeover.
  [Windows was partly fixed later](windows-second-open-displaces-state-file.md).

**Rejected.** Removing the first link later: the predecessor removes it when it closes, and a restart would lose the admitted successor's records.
Taking the position at the admission: an offline predecessor numbers further frames until the activation.

**Test.** `StateFileTest.RestartContinuesAfterThePredecessorOfAnAdmittedDesktopThatWasNeverActive`
