# The documented recovery of several monitors could loop

**Found by.** An independent test of the core under load

**How it showed.** With one static monitor and encoders whose latencies differ by 30 ms, one request caused three more each
second, and a fifth of the frames were lost.

**Cause.** A request resets every monitor's references, so the slower encoder's last delta is `reference_lost` after the
static monitor's keyframe. docs/api.md told the client to request again after that loss.

**Fix.** The recipe ignores `reference_lost`, which only follows a loss or request that the client has already handled. The
library cannot do this for it: a request does not name its monitor or its cause, and must be honoured after a decoder
failure.

**Cost.** A client that keeps the earlier recipe still loops, as with release 0.2.0.

**Test.** None in the repository. The program that showed the loop was run again with the new recipe. No code changed.
