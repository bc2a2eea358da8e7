# A desktop's outage just after a failover moved its session as `gateway_degraded`

- **Found by:** An independent check of a recorded load.
- **Symptom:** The desktop's link failed for 0.8 to 1.4 s, at once after a failover. The session then left a healthy gateway, and
  its frames were `gateway_failed`.
- **Cause:** `is_primary_stalling` compares the primary's stalls with the standbys'. A standby that connects only after the outage
  has recorded none.
- **Fix:** A silence of 0.6 s in which no gateway answers is an outage of the desktop, and only later stalls are compared.
- **Rejected:** Ignoring new standbys would keep a session on a stalling gateway after each failover.
- **Cost:** A desktop that needs over 80 ms to connect to another gateway, and has no standby, takes the primary's first such stall
  for an outage.
- **Test:** `MissingStandbyTest`.

## The stream's back-off

- **Found by:** Repeating the case with real processes, whose streams stay in TCP's back-off until 1.4 s.
- **Symptom:** After 11 of 14 outages of 0.65 to 1.4 s, the session moved as `gateway_silent`, in 10 with about 88 `gateway_failed` frames.
- **Cause:** Without a standby, only a silence of 1 s counted as the desktop's own. Its repeated dial is answered just before that.
- **Fix:** That time is 0.75 s. In 14 more outages, no frame was `gateway_failed`. The session still moved in 11, as `gateway_silent`.
- **Cost:** A gateway's silent failure is `connection_lost` if the desktop has no standby and needs over 230 ms to reach another gateway.
- **Test:** `MissingStandbyBackoffTest`.
