# A client that took over missed the close

- **Found by:** an independent test of the C API, in 3 of 3 runs.
- **Symptom:** A client that took over just before the desktop closed was still `CONNECTING` 12 s later.
- **Cause:** The replaced client's `ClientEnd` stopped the desktop's search, and a gateway names a client to the desktop only once
  its path is validated.
- **Fix:** A gateway that a client leaves as `replaced` sends `ClientReplaced` to the desktop, whose close waits for the successor.
- **Cost:** A close takes up to 3 s more if the new client dies. The fault remains if the gateway or the desktop runs 0.2.0.
- **Test:** `CloseAfterTakeoverTest`.
- **Failed attempt:** Naming the new client at the gateway that admits it. The desktop may have no connection there.
- **Not a fault:** A client whose handshake ends after the close has replaced nobody, and waits for the next desktop.
- **Rejected:** The client's key share as the signal, because it arrives a round trip after the replacement. Closing the standbys as
  `session_closed`, because their client may belong to a later desktop.
