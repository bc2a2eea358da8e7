# Input and channel bytes stalled after the upstream MTU fell

- **Found by:** independent test of the C API.
- **Symptom:** On a static screen, 0 of 20,000 bytes and 0 of 4 events arrived after the MTU fell to 1,000.
- **Cause:** Only the gateway measured the MTU, with its own large datagrams.
- **Fix:** `UpstreamMtuMonitor` puts an echo request in some large datagrams. After four in a row are lost, the client
  sends in parts of 528 bytes for 10 s.
- **Cost:** Two more echoes a second during an upload. Heavy random loss can also select the small parts.
- **Test:** `UpstreamMtuTest.InputArrivesAfterMtuFalls`.
- **Failed attempt:** probes that replaced heartbeats and measured the clock offset broke `true_reason` for fault seed
  2000087005203.
