# One TCP reset took a running session's slot

- **Found by:** an independent test of the core.
- **Symptom:** In a full fleet, a waiting session took the slot of a client whose stream was reset. During a drain with no room
  elsewhere, the session was refused with `fleet_full` until its gateway restarted.
- **Cause:** The gateway released the slot with the client's connection, although the desktop stayed and expected the client back.
- **Fix:** After a client's reset or replacement, the slot becomes a reservation for 3 s, or until the desktop leaves. Meanwhile a
  full or draining gateway reports itself to that desktop as `congested`, which every release accepts as a destination.
- **Cost:** A killed client's slot is free 3 to 4 s later, and a drain waits as long. A session that resumes at a draining gateway
  needs another keyframe when it moves.
- **Test:** `LastSlotTest`.
- **Remains:** A session still loses its slot when its desktop's stream fails or its desktop restarts.
