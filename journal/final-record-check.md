# The last check of clients' records

An independent test's load generator and checkers ran on commit 7e4517c, with new seeds: nine records of 60 to 130 s, each with 3 to 6
sessions on two cores that builds also used. The faults covered gateways, ends, links, storage, services and policy changes.
**The check does not pass.** Its router delayed packets to the gateways, and the reports without a link are not traced:

| Report | Record |
| --- | --- |
| 64 input messages arrived about 7.4 s after their submission, although input expires after 5 s. | Difficult links; a gray failure, then a restart of the fleet. [Documented behaviour](lead-input-older-than-timeout.md). |
| Two sessions' last channel bytes had not arrived when a close gave up after 3 s. | Difficult links, after two drains. [The senders are told](lead-channel-bytes-at-close.md). |
| Pictures resumed up to about 2.5 s late, and a few frames missed their deadline or had a wrong age. | Difficult links; a restart of the fleet during a drain |
| `round_trip_ms` was 64 to 66 on a link of 10 ms. | Three records. Since traced to [the test's router](round-trip-behind-shared-queue.md). |
| One row's `frame_record` was not `complete`, although no end had been killed. | Service and gateway faults. [Not reproduced](lead-incomplete-frame-record.md). |
| An end reported `fleet_full` just after a kill or a restart in a fleet with one slot for each gateway. | Full fleet. [The report was true](lead-fleet-full-after-kill.md). |
| Calls failed while their session was closing, which may be the documented `VUORA_ERROR_CLOSED`. | Most records |
| `vuora ledger` exited with 3 for a damaged log file. | Storage faults |
