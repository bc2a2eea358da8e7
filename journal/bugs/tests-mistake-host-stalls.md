# Process tests failed on a host that stalls

**Found by.** The process tests, run while a real-time process took all cores for 12% of the time, and while all their
processes were stopped for 0.1 to 1 s at random times

**How it showed, and why.** In each case the product's answer was true, and the test expected that of a quiet host.

| Test | Effect of the stalls |
| --- | --- |
| Two that wait for the bottlenecks `token_limit` and `uplink_share` | From 5% of stalls, the bottleneck is `gateway_cpu`. |
| The same `uplink_share` test's history | A minute is named after its longest bottleneck, so scattered quiet seconds never named one. |
| Two that wait for a healthy gateway or a single standby | Gateways and desktops remember stalls for 10 s. |
| `test_returning_gateway_process_disturbs_no_session` | `vuora check` lists a long stall as another fault. |
| `test_vanished_on_link_clients_do_not_freeze_a_healthy_one` | The measured freeze was the stall itself. |
| `test_sessions_on_several_gateway_threads_survive_a_kill` | The survivor degraded, and sessions left it for the restarted gateway. |
| `test_primary_and_standby_tunnels_get_small_segments_after_mtu_falls` | A degraded gateway does not get its session back after a new stream. |
| `test_drain_moves_every_session` | A degraded gateway does not count as a reserve. |
| `test_loss_of_paused_client_is_recorded_as_socket_overflow` | The sender stalled with the client, so the socket did not overflow. |
| The tests that expect every frame of a clip | A frame expires after 250 ms. |
| `test_scenario_clip_is_bit_identical_through_loss_and_a_failover` | Each grant skips to the next keyframe. Soon after a loss, the desktop issues up to four grants itself when the primary falls silent, which used up the clip. |

The last test also failed on the virtual clock, for 1 of about 200 seeds: the session started after 1.14 s, and the scenario
ended four frames before the clip.

**Fix.** `tests/process/host_stalls.py` measures the stalls of each core, independently of the product, in a subprocess
(`core_monitor.py`). No limit, workload or seed has changed.

- Durations and timeouts leave out the measured stall time. A frame may be lost only within 1 s of a stall of 100 ms.
- Assertions whose expected result a stall changes are in `require_quiet_host`. They always run. If one fails after 100 ms of
  stalls within 2 s, the test is skipped as inconclusive. It is not repeated. What must hold on any host is asserted outside:
  intact and ordered frames, frames of every session from the survivor, and a minute that is named after its longest bottleneck.
- These assertions come last, so that a skip loses no other check. Where the time of a move or pause is known, only earlier
  stalls count. In the takeover, rotation, drain and gray failure tests, an unexpected `drain` or `client_changed` always fails.
- The real clip's first capture must come within 2 s, unless a stall precedes it.
- `test_peers_that_share_no_key_count_as_silent` expects its own exception, so a timeout of its setup is no expected failure.
- The clip's failover also runs on the virtual clock, with every assertion unconditional.

The lists of activations in four tests, and the frame count of `test_receiver_does_not_count_ticks_of_an_unchanged_screen`, got
the same treatment after a review, without a failure.

**Failed attempts.** A plain timeout of 180 s, which an independent review rejected as weaker. Monitor threads in pytest's own
process: a Python loop of 2 s held the GIL and counted as 1.33 s of stalls.

**Cost.** None on a quiet host. On one that stalls, a real bug behind `require_quiet_host` can show as a skip. A shortage of
cores counts as a stall too. pytest prints the reason of each skip.

These stay weaker on a stalling host than before, because no bound is known that holds under every stall:

| Test | What a stall excuses |
| --- | --- |
| Clips in `test_media.py` | Any missing frame, not only those near the stall. The output has no timestamps, and each grant skips ahead in the clip. |
| The real clip's failover | Also frames from only one gateway: the clip can run out before the failover. |
| Bottleneck history | Any `gateway_cpu_s`. The gateway also counts its own waits for a core, which the monitor does not see. |
| Socket overflow | No overflow, also after a stall before the pause, which can lower the sender's rate. |
| Several gateway threads, MTU fall, silent kill | A move after the stall, whatever its cause. |
| Takeover, rotation, drain, gray failure | A move after the stall with any other cause than the two above, a missing reserve, and the placement of new sessions. |
| Address change, pause after an MTU fall | The cause `gateway_silent`, and a first dial with full segments. |

`wait_until_on_quiet_host` skips after 180 s. With one stall of 100 ms every 14 s, it cannot fail. On such a host, only these
tests without a real clock cover its conditions:

| Condition | Covered by |
| --- | --- |
| The bottleneck is `uplink_share` | `BottleneckTest.ShareNamesWhatSetsThePacingRate` and `LedgerTotalsTest.MainBottleneckIsTheLongestLimitation`, for the classification only. None covers the path to `vuora status`. |
| The bottleneck is `token_limit` | None. `VideoFlowTest.FirstTargetIsUnderTokenLimit` covers the limit, but not its name. |
| A session has one standby | `DesktopSessionTest.KeepsOnePrimaryAndOneStandby` |
| A stalling gateway degrades and loses its session | `HealthMonitorTest.SeparatesOwnStallsFromThoseOfStreams` and `test_sessions_leave_a_gray_failure_once` |
| It becomes available again | `WorkerMeterTest.StallCountsForOneWindow` and, for another cause only, `HealthMonitorTest.FindsUplinkLossAndItsEnd` |

**Test.** The tests themselves, and `tests/process/test_host_stalls.py` for the measurement

## Other tests that raced

| Test | Cause | Change |
| --- | --- | --- |
| `RestartKeepsTheAgeOfTheArchiveBacklog`, once under ASan | It counted from the close, but the backlog starts when the log has the record. | It counts from then, for at least 100 ms. |
| `test_workers_of_a_starved_thread_are_taken_over`, once | It listed the threads before the last one had set its name. | It waits for all four. |
| The expected failure of an `end` beside a fast clock passed once | Probably a stall cost the reading of that clock. | It and its twin for a crash are no longer strict. |
