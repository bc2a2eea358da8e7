# Slowing down in proportion when CPU time is short

## Problem

With half of the CPU time that it needed, a gateway showed about a seventh of the bytes. [The previous design](cpu-batching.md)
batched frames at the desktops and lowered the pacing rate. Each frame still cost a send and a report, so the rate dived to its
floor. Under a cgroup quota, no worker was ever saturated, so nothing was lowered and frames expired.

## Design

One variable, the heavy flows' share, sets the pacing rate and their frame rate. An integral controller holds the utilization at
0.9. The previous design had three integrators: two batch delays and the rate.
