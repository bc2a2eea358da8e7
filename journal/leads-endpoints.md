# Endpoint leads that needed no fix

| Lead | Result |
| --- | --- |
| `handle_activation` clears `unopened_frames_`. | Those frames precede the new epoch, so the new primary sends a notice for each. |
| `get_discard_cause` has a default branch. | Only `close_flow` passes another reason, and `connection_closed` is true for it. |
| An end misses `secret_mismatch` after the other end restarts with another secret. | It did not reproduce on 0.2.0, in 12 real runs or on a virtual clock. The mismatch is kept by instance id, so the order of key shares cannot matter. |
| The ends give different reasons after a move from a degraded gateway. | It did not recur in 14 real moves. Where two gateways disagree, the desktop waits 1 s for the client's reason. `FrameOutcomesPropertyTest` compares the reasons. They differed in 5 of 700 seeds with overlapping faults, where the client's report came later or never. |
| Frames are lost with the desktop at 40 ms and the client at 75 ms. | It did not recur in a second independent test. If both round trips exceed the replication window of 98 ms, promise 4 requires the gateway to wait. |
| `age_ns` is 40 to 92 ms too high. | The test's router probably delayed the desktops, which [counted twice](bugs/distant-desktop-counted-twice.md). |
| A proxied client loses input after an outage of 4.55 s. | Reconnecting took the loss of contact to the documented 5 s. It was not run again. |
| `no_gateway` contradicted the evidence in 1 of 56 real runs. | The run was not kept. In the similar seed 20002180, [the reason is true](fault-search.md). |
| A session changes its gateway after an outage of the desktop's link. | A new stream needs a new epoch anyway, and the standby is ready first. |
