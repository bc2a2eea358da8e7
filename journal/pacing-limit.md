# A pacing limit from proven rates

## Problem

`pacing_rate` failed on 74 of the fault search's seeds 200000 to 209999. Most had an uplink under 30 Mbps. The estimate fell only
when trains refuted it, and a gateway that sends at 12 Mbps cannot refute 30 Mbps on a 15 Mbps link. The same held for a
carried estimate after the link had changed.

## Options

- **More rules that lower the estimate.** One existed: cut by a quarter after each probe that the uplink divided. It was too slow
  for the 3 s, and took uplink-limited flows on 500 Mbps links down to 12 Mbps. It is removed.
- **Reverse the burden of proof** (chosen). Any interval of traffic gives a lower bound of the capacity. The pacing rate is at most
  1.2 × the highest bound of the last 2.8 s. The clause then breaks only if the bound and the estimate are both wrong.
- **Replace the estimate with the bound.** Not built. A real host with 18% steal time gave limits of up to 77 Mbps on a 40 Mbps
  link, from trains that it had compressed, while the estimate stayed at 40.

| Step | Failing seeds | Of 600 wider random scenarios |
| --- | --- | --- |
| Before | 74 of 10,000 | not run |
| The limit, carried to the next gateway with its expiry time | 18 of the same 10,000 | 40 |
| A divided probe stays one train, no initial guess near the end of the start-up, a floor of 2.4 in place of 4.9 Mbps | 3 of 15,000 new | 8 |

## Wrong guesses

- *An arrival is a valid start of an interval.* Not if a host holds datagrams after the link: a 40 ms hold "proved" 145 Mbps on a
  50 Mbps link. Such intervals may keep the limit up, which a flow beside a download needs, but only intervals that start at a send
  raise the estimate.
- *Unmeasured jitter is 0.* A new path then proved 110 Mbps on a 15 Mbps link. It now starts at 2.5 ms.
- *A shorter start-up is safer.* With 2 s, an overloaded host's pacing rate fell to 16 Mbps on a 100 Mbps link.
- *A carried limit may expire at any time.* One expired 50 ms after a move, between the grant of a 300 KB keyframe and the first
  probe's answer. It now lasts at least 300 ms, which can exceed the 3 s.
- *A train's arrival rate is an upper bound.* Only while the link is busy. In an MTU black hole, the cursor updates alone gave
  0.4 Mbps. Idle time is now subtracted.
- *A growing estimate may take the limit's whole gain.* An estimate can be 5% high, so a gain of 1.2 broke the clause at 1.26 times
  in one of three real runs of `access_links.toml`. The gain is now 1.15.

## Result

Seeds 700000 to 724999 had no `pacing_rate` failure. Seed 504736 still has one: after a desktop's restart, a new path's
base delay is too high under 1 ms of jitter, so the bound and the estimate err together.

## Recovering a lapsed limit

After an outage the limit is 2.4 Mbps. A probe at that rate leaves as single datagrams, so it proves at most 1.2 times the rate,
and less under jitter. The table has the time from a desktop's restart, after 2 s, to a shown 300 KB keyframe on a 100 Mbps
link: the median and worst of 8 simulated sessions, in seconds. "Never" is over 6 s.

| One-way delay, jitter | Single probes | Probes without pause | **And the estimate is held meanwhile** |
| --- | --- | --- | --- |
| 10 ms, 2 ms | 0.26, 0.31 | 1.42, 2.21 | 0.30, 0.57 |
| 10 ms, 5 ms | 5.42, never | 4.46, never | 0.69, 1.10 |
| 40 ms, 5 ms | never | never | 1.52, 1.76 |
| 80 ms, none | 2.34, 3.22 | 0.70, 0.71 | 0.69, 0.70 |

Continuous probes alone were often worse: the estimator took their long trains for a backlog that measures the link. One probe
at the stale estimate would be faster, but breaks promise 3 if the link slowed during the outage, so it was not built.

## A limit that lapses in part, and the rate of a resume

The fleet run had resumes of 2.5 s, and estimates that fell from 42 to about 3 Mbps and stayed. I first blamed a ramp that jitter
ended too soon. On 400 simulated restarts of a gateway, with up to 60 ms of delay, 10 ms of jitter and periodic holds, a longer timeout
gained nothing (10 late resumes either way), and ignoring short delays gained one. A trace showed the ramp already growing by 1.2 times
a round trip, which is all that promise 3 permits once jitter exceeds a burst. The causes were others:

| Cause | Change | Failures of 300 plain failovers |
| --- | --- | --- |
| | None | 6 |
| From 2.4 Mbps, the 13 Mbps that a fixed 300 KB keyframe needs are 10 round trips away. | For 1 s after an outage, the limit is at least 1.2 times the rate that the keyframe needs, or 4 Mbps, but not over the estimate. | 4 |
| Small frames had proved 3 to 5 Mbps, and that limit outlasted the high one. So no ramp started, and the estimate was lowered to the limit. | Any steep fall of the limit starts a ramp. | 2, both in a tunnel |

The first change assumes a rate without proof. If the link fell below it over 3 s earlier, unnoticed, it breaks promise 3. But
promise 5 cannot be kept on such a link, or does not cover it. The 4 Mbps alone cut the late resumes of the 400 restarts from 17 to 10.

Counting jitter as idle time, so that it does not lower an uplink-limited flow's estimate, raised the median estimate only from 1.85
to 1.88 times the share, and is not kept. Such a flow's datagrams leave singly, so nothing proves more.
