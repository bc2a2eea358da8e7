# A session that started behind a download froze for 6 s, or showed nothing

- **Found by:** The fault search (K47, K48).
- **Symptom:** On links of about 7 Mbps with a 100 ms queue, the peak rate stayed near 0.4 Mbps, and every keyframe was late.

| Cause | Fix |
| --- | --- |
| The full queue dropped most probes, and its delay counted as the transmission time of the rest. | Three equal intervals between probes prove their rate, up to 2 Mbps. |
| The queue's constant delay looked like the transmission of single datagrams at 0.26 Mbps. | That rate is refused if the arrivals are closer together than it permits. |
| Each 3 KB keyframe waited 50 to 90 ms for the budget that the previous one had overdrawn. | Once per deadline, a small repeated recovery frame does not wait for the budget. |

- **Cost:** A session that starts on a full link sends up to 2 Mbps until its share limit falls.
- **Test:** The regression seeds 2000097010402 and 2000097017412.
- **What remains:** Behind a queue of over 200 ms, [every frame is late](../repeated-recovery.md).
