# Leads on shares and balancing

From an independent check of a recorded load. These results come from reading the code.

| Lead | Result |
| --- | --- |
| A storm is sent more than its `share_mbps` | No bug: the scheduler gives away what encoders under their targets leave unused. |
| The first grant after a move ignores `max_mbps` | Its budget comes from the flow's forecast, which has the limit from the flow's construction on. |
| A drain sent 0.55 Mbps in one second under a 0.5 Mbps token | Not reproduced. Each gateway has its own token bucket, and a move does not carry its debt. |
| Two `gateway_degraded` moves without a gray failure, after a fleet restart | Not investigated. |

The scenario of fault seed 4008213 pauses clients, and a full gateway for 251 ms. With other random seeds, 11 of 30 runs break
`fair_share` or `gateway_rate`. In the one that was traced, a flow waited 110 ms for its grant after the gateway's pause.
