# `round_trip_ms` of 65 on a 10 ms link was the test's own router

- **Found by:** Two independent checks of a recorded load.
- **Symptom:** `round_trip_ms` was 30 to 66 on a link of 10 ms and up to 96 on one of 60 ms, but never high on the longest link.
- **Cause:** The tests' router kept packets in order on each link, including a gateway's link without any delay. It queued a packet
  there when it was sent, so a near client's packets waited for those of a client 70 ms away. The round trip really was that long.
- **Evidence:** One gateway served clients at 5 and 70 ms one way. The table is for the near one.

| Router | `round_trip_ms`, ten readings | Median time of a refused TCP connection, ms |
| --- | --- | --- |
| As in the tests | 68 to 71 | 70 |
| No ordering on a link without impairments | 10 to 11 | 10 |

- **Fix:** None is needed in the product. In those records, desktops' packets waited in the same queue.
