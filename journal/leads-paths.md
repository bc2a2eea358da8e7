# Path leads

| Lead | Result |
| --- | --- |
| Uploads with jitter are 35 to 40% slower than in 0.2.0. | Confirmed and [fixed](bugs/upload-before-close-is-truncated.md). Two real links reach 13.2 and 15.3 Mbps, against 16.4 and 6.2 in 0.2.0 (one run each). |
| A tunnel at 1% loss loses 9% of its frames with CUBIC. | The lower rate is confirmed, and is the cost of [leaving BBR](bugs/tunnel-rate-collapses-under-bbr.md): 1.8 to 2.2 Mbps at a round trip of 50 ms, against 3.3 and 3.8 in 0.2.0 on a host whose default is BBR. Three runs lost 1, 11 and 25% of their frames, against 2 and 13% in two runs of 0.2.0, all on an overloaded host. It was fixed later. |
| A NAT reset gives `gateway_failed`. | Confirmed and [fixed](bugs/tunnel-moves-on-own-outage.md). |
| Blocked TCP gives `gateway_failed`. | No frame was lost in the first 10 s. By the code, the streams fail after about 15 s, and no gateway is then reachable. |
| A proxy's bare line feeds give `proxy_timeout`. | [Fixed](bugs/proxy-answer-with-line-feeds.md). |
| A successor that closes before its activation leaves the client `CONNECTING`. | Confirmed, and [open](bugs/offline-client-lacks-last-outcomes.md). |
| A reader that closes at once never acknowledges the last bytes. | `SessionLifecycleTest.ClosingReaderAcknowledgesTheLastBytes` shows that it does. |
| A proxy that takes 5 s for `CONNECT` delays the start to 10 s. | Not run. The start can need a second connection after the seed's. |
