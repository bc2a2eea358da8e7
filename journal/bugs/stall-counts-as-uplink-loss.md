# One short stall moved every session

**Found by.** The fault search (K41)

**How it showed.** In seed 2000097016913, a gateway with 113 sessions paused once for 158 ms, reported `uplink_loss`, and
lost all its sessions. Their frames were lost as `gateway_failed`.

**Cause.** The gateway's UDP socket overflowed in the pause while a comparison was running, and the dropped requests counted
as loss on its uplink.

**Fix.** Upstream counts are left out for 600 ms and a round trip after a stall of 60 ms or more. Stalls have their own
threshold.

**Cost.** While such stalls repeat, loss in the upstream direction alone is not detected.

**Test.** Seed 2000097016913.
