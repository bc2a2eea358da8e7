# Bursts and rates over the link (partly open)

- **Found by:** The fault search (K41, K44).
- **Symptom:** `pacing_rate` or `link_rate` broke. [The seeds](../rate-fix-seeds.md) have the counts.

| Cause | Fix | Regression seeds |
| --- | --- | --- |
| A fixed-rate encoder's flow searched for a higher peak rate for 1.2 s after each move, and reached 1.4 times the link. | A stretched train ends the search. | 97005637, 97009108 |
| Its pauses looked like unused capacity, and raised the peak rate. | Not above the rate of a stretched train | 97002203, 97003410 |
| A flow's share of a link was confirmed as a shaper's rate, whose rise then started probes at 60 Mbps. | More excess than any bucket holds refutes the shaper. | 97002341 |
| A slow uplink divided the bursts that confirm a shaper. | Consecutive bursts at the line's rate count together. | 2000097010171, 2000097015947 |
| A fall of the peak rate undid the cuts for a policer far below it. | Not if the loss has no queue, and the flow uses under 40% of the new rate | 2000097019499 |

- **Cost:** Behind a queue of under 7 ms, a light flow keeps the cuts that a real fall of the capacity caused.

| What remains | Known failure |
| --- | --- |
| The tests of several sessions share a slow uplink, and none empties its shaper's bucket. See [the burst bound](../burst-bound.md). | 2000097007833 |
| A policer's bucket hides an excess for the whole 3 s, so the first loss comes too late. | 2000097013494 |
| A static screen sends nothing that could show a fall of the capacity. | 2000097006989 |
