# A delay of the first probes froze a session for good

**Found by.** The process tests, repeated on a host with injected stalls

**How it showed.** In about 2% of such runs, one storm session of `test_overload.py` showed no frame. Its estimate stayed at
2.1 Mbps on an unlimited link, so each fixed keyframe of 80 KB expired. In the simulator, a dip of 30 ms during the first probes
does the same. The real runs were not instrumented, but their constant estimate and pacing rate match the simulated ones.

**Cause.** The delayed probes looked like a shaper with a large bucket. The gateway believes a rise only once more has passed than
the tokens explain, and a flow with one expiring keyframe a second never sends that much.

**Fix.** If a fixed keyframe cannot meet its deadline on a shaped link within the settling time of a new path, the gateway forgets
the shaper and probes again, once. It does not if the link was saturated in the last 500 ms. A first version lacked that condition,
probed just after a real fall, and broke `fair_share` in seed 31000236.

**Cost.** On a real shaper, such a session sends a second series of probes, and one keyframe at their rate.

**Still open.** A false shaper that is first suspected or found too slow after the settling time is not probed again, because
the probes would break the burst bound of a real one. An adaptive encoder leaves a false shaper only slowly.

**Test.** `LinkChangeTest.FixedKeyframesArriveAfterBriefDipDuringFirstProbes`
