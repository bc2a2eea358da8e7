# Capacity estimator

## Problem

Promise 3 caps the pacing rate at 1.25 × the true capacity, for idle flows too, and a backlogged flow must get 90% of its
link. So the estimator cannot probe at twice its estimate as SQP does, and may be only about 10% wrong in either direction.

## Options

- **Dispersion with delay control** (chosen). A 4 ms burst leaves at line rate, so its arrival spread shows the capacity
  without breaking the cap. Queue delay then decides how much of it to use.
- **Delay gradient**, after GCC: a trend line of one-way delay, a cut to 0.85 × the delivery rate, and growth of 8% a
  second. It is our own implementation, with the same probes, paced at 1.2 × instead of 2.5 × because of the cap.

`benchmarks/compare_transport.py estimator` on six recorded traces and six seeded random links: three video sessions
each, 120 s, simulated, one seed. Each cell is dispersion / delay gradient.

| Group | smooth_percent | shown_mbps | p90_ms | p99_ms | within_100ms_percent | overhead_percent |
| --- | --- | --- | --- | --- | --- | --- |
| lte_att_driving | 72.4 / 60.7 | 1.0 / 0.7 | 214.5 / inf | inf / inf | 86.9 / 75.4 | 17.3 / 2.1 |
| lte_tmobile | 84.9 / 77.8 | 5.3 / 0.9 | 27.0 / inf | inf / inf | 94.3 / 84.5 | 8.4 / 3.4 |
| lte_verizon | 90.3 / 85.2 | 1.8 / 0.9 | 18.7 / inf | inf / inf | 96.2 / 88.9 | 12.5 / 5.6 |
| wifi_office | 96.0 / 94.3 | 9.1 / 5.4 | 8.8 / 10.1 | inf / inf | 98.6 / 97.3 | 7.6 / 7.9 |
| wifi_office_fading | 98.3 / 98.3 | 7.9 / 5.7 | 9.8 / 10.5 | 17.0 / 34.2 | 99.8 / 99.5 | 7.7 / 7.9 |
| wifi_restaurant | 97.4 / 95.2 | 7.4 / 5.3 | 10.2 / 11.0 | inf / inf | 98.4 / 96.9 | 7.8 / 7.9 |
| random_1 | 97.2 / 97.7 | 4.3 / 3.3 | 17.2 / 18.4 | 84.4 / 142.3 | 99.2 / 98.5 | 8.1 / 8.6 |
| random_2 | 83.5 / 92.9 | 1.6 / 1.2 | 61.6 / 54.8 | 137.3 / 106.5 | 98.2 / 98.9 | 17.6 / 16.5 |
| random_3 | 94.9 / 97.2 | 4.0 / 3.2 | 16.9 / 18.8 | 117.6 / 147.8 | 98.8 / 98.5 | 13.0 / 13.1 |
| random_4 | 85.8 / 99.1 | 4.1 / 2.0 | 21.3 / 13.5 | inf / 61.7 | 95.9 / 99.5 | 12.6 / 13.9 |
| random_5 | 99.7 / 100.0 | 9.5 / 7.2 | 11.7 / 12.0 | 35.2 / 26.3 | 99.9 / 100.0 | 7.6 / 7.8 |
| random_6 | 96.6 / 99.7 | 6.7 / 5.0 | 35.4 / 33.4 | 81.7 / 50.4 | 99.4 / 100.0 | 15.0 / 13.6 |

Dispersion shows more bitrate on every link, and is at least as smooth on every recorded trace. It is **less smooth on all
six random links**, whose capacity jumps with no trend: the peer is safe there because it stays far below the capacity.
Both lose keyframes as `keyframe_too_large` (4 and 9 of 36 sessions, first on the LTE trace with the longest outages).
The peer also breaks the fair-share clause on LTE.

## What each change gained

Simulated on `access_links.toml` at seed 1, unless the row says otherwise.

| Change | Before | After |
| --- | --- | --- |
| Allow for jitter, and let a 120 ms train prove its rate | A backlogged flow got 20% of its link in the worst window of 60 random links | 82%; over 90% once trains also grew with the jitter |
| 8% headroom for the encoder, with a pacing gain of 1 only for backlogged flows | `steps` settled in 985 ms; `bufferbloat` p99 59 ms | 342 ms; 32 ms |
| Headroom per unit of volatility: 0, 0.25, 0.5 | `wifi` 2.7% unsmooth at 9.8 Mbps | 2.4% at 9.4 Mbps; 1.0% at 9.0 Mbps (chosen) |
| Least utilization 0.4 instead of 0.5 (rejected: it takes more from LTE) | 1.0% at 9.0 Mbps | 0% at 8.8 Mbps |
| Drain in 80 ms, down to 0.15 (rejected) | 1.0% | 1.4% |
| No share cut for a queue that the flow built itself | One `steps` session took 2.7 s to recover, without volatility headroom | 0.5 s, measured with that headroom |

## Wrong guesses

- *Size over transit time is a lower bound.* Only if the base delay is right. An echo that always queues behind a frame, or a
  busy uplink, raises the base, and a 1 ms train then "proved" 55 Mbps on a 40 Mbps link. A short train now needs its
  dispersion to agree.
- *Jitter is symmetric.* Jitter that keeps the order stretches short trains. And since decreases needed less evidence than
  increases, symmetric noise alone ratcheted a 4 Mbps link down to 2.1 Mbps.
- *One start-up probe may lower the estimate.* With 1,000 real sessions starting at once, late hosts left estimates under
  11 Mbps on 100 Mbps links. A slow link spaces datagrams evenly, and a late host delivers them in batches, so such trains
  are now ignored. The same overload moved clients to the TCP tunnel, which now must answer while UDP is silent.
- *Eight compressed trains in a row mean a faster link.* In two real runs on a loaded machine the estimate jumped from
  35-38 to 55 Mbps on a 40 Mbps link while frames were 20-140 ms late, probably because the relay was catching up. Such
  trains now count only while the delay is near its recent minimum.

Those two runs shared 8 cores with builds. One was invalid, the other broke the pacing limit, and both missed most delay
targets (`lossy_agents` p99 152 and 67 ms). `download` is the closest simulated target: between 0.7% and 6.1% unsmooth
seconds across seeds and late revisions, against 5%.

## A start-up that learns nothing

In 3 of 40 real two-second runs of `weighted.toml`, a weight-6 flow on a 500 Mbps link ended its probes still at the
30 Mbps guess, rose by 12% a step, and missed its first second's share by about a third.

| Change | Failed runs | Note |
| --- | --- | --- |
| None | 3 of 40 | |
| Keep probing after an inconclusive train | 3 of 48 | It also broke a unit test. |
| Double the pacing rate once the flow is backlogged | 9 of 72 | Smaller misses, but it engages too late. Two of the hosts were busy. |
| Pace at three times the guess for 1.5 s if the probes did not move it | 0 of 70 | Chosen. |

At first the chosen rule also applied after a client's restart, when the 1.25 × limit is already in force. That raised
`pacing_rate` failures from 48 to 143 in 10,000 seeds, so it now applies only in a session's first epoch.
That leaves 74 on the same seeds. The 48 were on other seeds, so the rule may still cause some of them.

Withdrawing an unproven increase (journal/many-machines.md) cut the frames over the pacing limit, with 1,000 idle
sessions on 8 cores, from 15,364 and 4,456 to 0 and 711 in two alternating pairs.

## Links outside the scenario, and a noisy host

600 random scenarios with links of 2 to 1,000 Mbps, and three real runs on a host with 18% steal time, showed these. The
start-up rule above now depends on the latest train's upper bound, and the pacing limit ends it (journal/pacing-limit.md).

| Problem | Change | Before | After |
| --- | --- | --- | --- |
| Eight sessions behind a 10 ms queue never saw the 15 ms that meant congestion. | Loss behind a short queue cuts the share. | 14% smooth, 20% loss | 59%, 19% loss |
| Their frames still collided. | Such flows also pace at 1.2 × their share. | 57%, 18% loss | 93%, 3% loss |
| A quiet flow found a risen capacity only at its next probe, 1.9 s later. | Probe a fallen link every 240 ms, and each round trip while it grows. | `steps` with 0.5 and 2 ms of jitter: 1.17 and 1.44 s | 0.48 and 1.05 s |
| Noise hides Wi-Fi's small decreases, so the headroom shrank. | Headroom of 0.65 per unit of volatility, not 0.5. | 2.5% unsmooth at 9.0 Mbps, with 1.5 ms of jitter and stalls | 1.5% at 8.8 Mbps |

- A least utilization of 0.4 gave no more bitrate than the delay gradient (8.38 against 8.42 Mbps), so it is 0.47.
- Rare host stalls raised the mean jitter to 1.2 ms, although most trains were within 0.5 ms. A change of delay now counts up
  to 1.25 times the jitter, not 4 times. Its gain was not measured alone.
- Raising the estimate to a proven rate at first reset the streak of trains that proved more. A flow then crept from 13 to
  23 Mbps on a 40 Mbps link while each probe showed over 27.

## Removing each special case

I switched off 23 rules, one at a time. Six broke a unit test: slow start, the light flow's gain, the renewal by held bursts, the
estimate after an outage, the long train's increase, and the increase by dispersion alone. The other 17 ran on 170 random scenarios
of five links, 700 new search seeds, the regression seeds and three simulated seeds of `access_links.toml`. With all rules, 84.28% of
the random scenarios' seconds were smooth, and 29 scenarios broke `fair_share`. Differences of 2 scenarios are noise.

| Without | Smooth, % | `fair_share` | Decision |
| --- | --- | --- | --- |
| A gain of up to 2.5 after a decrease | 84.41 | 30 | Deleted. `steps` recovers as fast. |
| Half of the estimate as the target beside a download | 84.26 | 29 | Deleted. `download` shows 8.3 to 8.6 Mbps in place of 5.9 to 6.5, as smoothly. |
| A slow flow ignores a standing queue | 84.40 | 27 | Deleted |
| A long train lowers the estimate | 84.32 | 30 | Deleted |
| One decisive train raises it | 84.25 | 29 | Deleted |
| One even train refutes the initial guess | 84.24 | 28 | Deleted |
| The growth gain | 84.19 | 31 | Kept. One `steps` recovery rose from 310 to 377 ms. |
| Slow pacing in a short shared queue | 84.17 | 31 | Kept, although it costs `download` about 1 Mbps |
| Averaged start-up trains; slow start-up trains; a longer streak under jitter | 84.18 to 84.32 | 27 to 30 | Kept. Each added a failing search seed. |
| Withdrawing an increase; no increase from a late host | 84.32, 84.36 | 29, 28 | Kept. Real hosts needed them. |
| Four rules for rare starts, standing queues and settled limits | 84.22 to 84.38 | 29 to 30 | Kept. Their cases are too rare for these sets. |

## Fewer probes

On 40 simulated light sessions with up to 5 ms of jitter, wire bytes exceeded the payload by 32.7%. Half of the probe budget gave
29.2% with the same estimates, but 14 of 100 flows were still under 70 of 100 Mbps 4 s after a host's overload, where none had been.
Exempting probes that follow a proven increase left 8. Probes of 19 KB in place of 29 gave 30.6%, but were not tried above 200 Mbps,
where they would prove less. Neither is kept.
