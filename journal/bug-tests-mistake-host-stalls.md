# Process tests failed on a host that stalls

**Found by.** The process tests, run while a real-time process took all cores for 12% of the time

**How it showed.** Two tests waited 30 s for the bottlenecks `token_limit` and `uplink_share`. A third expected one row in
`faults`, and got two. At 22%, two more waited in vain for a healthy gateway.

**Cause.** The product's answers were true. From 5% of stalls, the bottleneck is `gateway_cpu`, and `vuora check` lists a long
stall of the host as a fault.

**Fix.** Those that wait count only the time without stalls towards their 30 s, for up to 180 s in all. A plain timeout of 180 s
was tried first, and an independent review rejected it as weaker. The third reads the row of its own fault.

**Still open.** Stalls that last longer still fail them. Under the same load, these tests have each failed at least once:
`test_scenario_clip_is_bit_identical_through_loss_and_a_failover`, whose clip ran out after repeated skips to a keyframe,
`test_vanished_on_link_clients_do_not_freeze_a_healthy_one`, `test_primary_and_standby_tunnels_get_small_segments_after_mtu_falls`
and `test_sessions_on_several_gateway_threads_survive_a_kill`. Their limits are unchanged.

**Cost.** None on a quiet host.

**Test.** The tests themselves
