# Faults of link rates and loss reasons that needed no fix, or got none

| Fault | Result |
| --- | --- |
| K63, four loosened rate tests | Commit 6db4c77 had restored them: 30 Mbps in 0.7 s, 20 Mbps on an overloaded host, 60 KB of probes, and 15 s on a shared link. |
| K9, `late` too early | Open, with seed 31000236. Seeds 2000097001112 and 2000097008703 also have a route that has just become shorter, which [no client can tell from a queue](frame-age-estimator.md). In 2000097006673, the first frame after a stall of the ingest seems 11 ms older. From reading, the desktop then discards a clock bound that a slew of the gateway's clock might have invalidated. Keeping it could show a frame after its deadline. |
| K46, a first connection behind a standing queue | Open, and [undecidable](bugs/standing-queue-shows-late-frames.md) |
| K19, a probe in the previous frame's row | [Open](bugs/probe-raises-recorded-pacing-rate.md). A fix changes what the checker reads. |
| K15, estimates under jitter and policers | Open. With 600 seeds in place of 60, 20 of `RandomLinkTest`'s 1,800 cases fail, before and after the fixes of the burst bound. |
| K48, a lost first keyframe at about 280 ms one way | Open, with seed 2000097007819 |
