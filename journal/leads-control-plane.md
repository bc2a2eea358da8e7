# Leads about drains, reloads, HTTP, etcd and the databases

These came from reading the code or from single runs.

| Lead | Result | Test |
| --- | --- | --- |
| `vuora drain` takes a restarted gateway's 0 sessions for a finished drain | Fixed: it fails once the state is not `draining` | `OperatorCommandsTest` |
| A drain ignores the directory and SIGHUP | Fixed | `test_drain_waits_for_a_paused_peer` |
| A reload advertises the gateway's new address before it is bound | Fixed | `test_sighup_does_not_advertise_an_address_that_is_not_bound` |
| A `Range` header truncates or repeats a response | Fixed: it is ignored | `test_range_header_is_ignored` |
| `HEAD /healthz` gets 404 | Fixed | `test_endless_request_is_closed_and_delays_no_stop` |
| A URI with two loopback hosts needs TLS | Fixed | None |
| The signal thread writes the member caches and reads the configuration | Fixed: both have other threads | None |
| On a frozen disk, the process outlives SIGTERM | It calls `_Exit` after 28 s, but Linux ends no thread that waits for a frozen file system, even at SIGKILL. A helper process for the writes would stay instead | None |
| Local commands fail between the renewal of the admin certificate and the restart | [Fixed](bugs/renewed-certificate-stops-commands.md) | See there |
| etcd's NOSPACE alarm and a rolling restart hide gateways | Fixed with [the unregistered peers](bugs/peer-without-etcd-blocks-changes.md): in one run, each gateway listed the session and spread its revocation | None |
| 180 concurrent `end` requests get 503 | Did not repeat: 500 of 500 got 200 | None |
| `/v1/members` lacks a peer for 0.6 s after an 8 s pause of etcd | No bug, by reading: its lease ended, and status, lists and changes still include it | None |
