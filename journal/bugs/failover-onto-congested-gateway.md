# Sessions failed over to a congested gateway

- **Found by:** An independent test of the core.
- **Symptom:** Over half of a killed gateway's sessions resumed on a congested gateway beside an idle one.
- **Cause:** A congested gateway counted as a sufficient standby.
- **Fix:** After 1 to 4 s of congestion, the search continues past it, as it does past a degraded one.
- **Cost:** Up to two more standbys. A session whose primary is congested too dials none, so that a full fleet gets no
  wave of handshakes; balancing searches for it.
- **Open:** That session can still fail over to a congested standby (`KnownBugFailsOverFromCongestedPrimaryToCongestedStandby`).
  The same search would double the connections of a fleet that is congested as a whole.
- **Test:** `DesktopSessionTest.ReplacesCongestedStandbyBeforeAFailure`.
