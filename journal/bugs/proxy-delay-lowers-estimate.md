# Behind a proxy that delays small segments, the link's estimate falls (open)

- **Found by:** Independent test of the core, with Tinyproxy beside the gateway. Release 0.2.0 also shows it.
- **Symptom:** On lossless 8 Mbps links with a round trip of 150 ms, `link_mbps` was mostly 0.8 to 2.4, and channels nearly stopped.
- **Cause:** Nagle's algorithm on the proxy's sockets. It holds a partial segment for up to a round trip, which the rate controller
  probably takes for the link's queue. A minimal `CONNECT` proxy in Tinyproxy's place isolated it:

| The proxy's sockets | Median `link_mbps` of three sessions | Downloaded in 30 s, of 1,125 KB |
| --- | --- | --- |
| Default | 2.4, 1.1, 3.8 | 0, 0, 44 |
| `TCP_NODELAY` | 7.8, 7.8, 7.8 | 1,126, 1,066, 1,108 |

Each row is one run, on a busy host whose default is BBR. A proxy host with CUBIC was not tested.

- **Fix:** None. Neither end can set the proxy's socket options, and the gateway does not know the proxy's segment size.
- **Test:** `KnownRateLimitsTest.KnownBugProxyWithNaglesAlgorithmLowersEstimate` models the proxy's socket, and gives 1.9 Mbps against
  8.0 without the algorithm. It has the real case's audio and download: video alone kept 7.0 Mbps, as earlier models had.
