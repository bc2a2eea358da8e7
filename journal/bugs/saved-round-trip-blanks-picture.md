# A client that restarted on a distant link showed nothing

**Found by.** Independent test of the changes to paths and rates.

**How it showed.** After a restart onto a link of 300 ms one way with jitter, every frame was `late`.

**Cause.** The state file had the previous link's round trip, so the client took the distance for a queue.

**Fix.** The client discards the saved state if the round trip has grown by over 500 ms.

**Cost.** Behind a queue of over 500 ms, a restarted client shows late frames, as in release 0.2.0. A smaller increase of
distance can still cause false `late` verdicts.

**Test.** `LinkChangeTest.ClientThatRestartsOnDistantLinkShowsFrames`.
