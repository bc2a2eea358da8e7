# Sessions moved to a restarted gateway that stalled as much as their own

**Found by.** The audit, on a host that stalls

**How it showed.** With both gateways stalled for a quarter of the time, all sessions moved to the one that had just restarted.
Sessions should stay when gateways are degraded alike.

**Cause.** A gateway divides its stalls by 2 s, even if it has run for 0.4 s.

**Fix.** In its first 2 s, a gateway accepts an optional move only below a threshold that grows with the square of its running
time. In its first 0.5 s, it accepts no move from a degraded gateway: with every core stalled for 42% of the time, the
narrowed audit still found two such moves in each of two runs, the first 0.1 s after the restart.

**Failed attempt.** A linear threshold still let one of four sessions move at 0.38 s, because an idle worker measures only a
part of its first stalls.

**Cost.** A gateway that stalls while it starts refuses such moves for up to 2 s, and a sound one for 0.5 s. A refused
session tries again after 2 s, so an independent test saw a move 2.5 s after the restart, against 0.4 to 0.7 s before.

**Test.** `ResumeTest.StaysWhenRestartedGatewayStallsAlike`, `ResumeTest.StaysUntilRestartedGatewayHasObservedItsHost`
