# Byte credit for desktops

## Problem

In a storm, 38% of the bytes that the gateway read were then discarded, nearly all of them superseded keyframes.

## Options

| Option | Assessment |
| --- | --- |
| A window or rate of bytes, with the queue in the desktop | The desktop would need its own copy of the shedding rules and the share's forecast, and the gateway would no longer see what is offered. Not built. |
| Offer every frame, and request those that will be sent | Two more messages cost about as much as reading 30 KB. Not built. |
| **Offer only the large frames of overloaded flows** | The gateway's queue, reasons and ledger stay as they are. |

## Results

- In 160 simulated gateways, delays, shown payload and share errors did not change. The flow keeps its credit during the request.
- Without a core limit, one pair of real `full_gateway.toml` runs showed no gain: 1.88 Gbps per core with it, and 1.91 without.
  The predicted 0.15 to 0.3 core is within the noise of such a pair.
- On three cores, the first form was harmful: 5.8 Gbps against 8.2. A requested body waited behind the other streams once for each
  96 KB, and expired. Requested bodies are now read first.
- At a share too low for its keyframes, a storming flow requested each one, and replaced it before it had finished. A lower pacing
  rate then raised the bytes read. A frame with no chance no longer replaces the started one.
- With both changes, one pair on three cores had 6.0 Gbps, a light p99 of 4.5 ms and designers at 57 fps with credit, against
  6.2 Gbps, 7.9 ms and 49 fps without. Runs on three cores vary more than that, so the gain is not proven.
