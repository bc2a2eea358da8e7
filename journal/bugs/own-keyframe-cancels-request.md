# One monitor's own keyframe cancelled a request

**Found by.** Independent check of clients' records

**How it showed.** A client called `vuora_request_keyframe` about 30 ms before one monitor's periodic keyframe, at 40 ms one way. The desktop
got no grant in 6 of 10 such requests, so a static monitor never recovered.

**Cause.** A gateway grants nothing while a keyframe is in transit, and any keyframe that was captured late enough ends the client's request.

**Fix.** The client then sends `KeyframeRequestEnd` with its index at the request. A desktop that has had no grant since that index gives its
encoder one, with the budget of a planned move.

**Cost.** One message for each request. In that race, a single monitor sends one needless keyframe. A desktop with 0.2.0 ignores the message.

**Rejected.** Keeping the request open until a granted keyframe. An encoder with frequent keyframes gets no grant from its gateway, which
would take the open request for a frozen picture.

**Test.** `SessionLifecycleTest.RequestGetsOneGrantWheneverOneMonitorSendsItsOwnKeyframe`
