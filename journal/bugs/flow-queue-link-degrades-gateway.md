# A link with a queue for each flow degraded a healthy gateway

- **Found by:** An independent test of the core.
- **Symptom:** A fall of one client's capacity made its gateway report `uplink_loss`, and moved all three sessions.
- **Cause:** Only the primary's probes shared the video's queue, and one client's evidence sufficed.
- **Fix:** The excess loss must also show without the worst client. Downstream probes do not count while the session
  sends more than its link delivers.
- **Cost:** A lone session on a fading link can leave a lossy gateway later:
  seed 2000097017581 took 3.2 s in one of two searches.
- **Test:** `HealthMonitorTest.AttributesOneClientsExcessLossToItsLink` and `IgnoresShortOverflowOfItsOnlyClientsQueue`.
- **Failed attempts:** When another client's report refuted a fault for 1.5 s, a session that had already left a
  flapping gateway kept the last one there for 3.2 s.
