# The cost of a light frame

## Problem

A light frame took the gateway 21 µs at 779f3ced, half of it in our own code: 23,000 instructions, and about 140 prefetched
cache lines. The aim was 4 to 6 µs for that half.

`benchmarks/frame_cost.py` counts the instructions and modelled cache misses of a frame in the simulator.

## The tick

A thread with only light streams ran every millisecond. At 2 ms, the gateway takes 4 to 8% less CPU time with 250 sessions and
3 to 8% less with 1,500, and the light p99 rises by 1.1 to 1.2 ms. A thread that reads a heavy stream keeps its short tick.
