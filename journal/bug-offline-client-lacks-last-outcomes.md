# A client that was offline during a close or takeover lacked its last outcomes

- **Found by:** The fault search for the close, and an independent test of the endpoint fixes for the takeover
  (client-takeover-skips-frames).
- **Symptom:** The frames sent to that client had an outcome only at the desktop. After a close, the client stayed `CONNECTING`.
- **Cause:** The last notices and `SessionEnd` travelled only on connections that the outage had ended.
- **Fix:** The desktop leaves `FinalOutcomes` with its gateways, which send it to that client instance when it returns. A client that
  finds or has met a later desktop does not close.
- **Cost:** A worker keeps up to 1,024 messages, usually of under 100 bytes and at most 16 KB, and loses them in a restart. Desktop,
  gateway and client must be newer than 0.2.0. A gateway takes no record from a client that it has already replaced, so the ledger lacks those
  frames of a takeover (`KnownBugLedgerLacksLastFramesOfClientThatReturnsAfterItsReplacement`).
- **Test:** `FrameOutcomesTest.ClientThatReturnsAfterTheDesktopsCloseGetsEveryOutcome` and `ClientTakeoverTest`.
- **Failed attempts:** Starting the successor of a silent client at its own start. The desktop cannot tell an offline predecessor from
  a paused one, which has those frames in its socket, so 32 frames had two outcomes. If the predecessor never returns, its frames therefore
  have an outcome only at the desktop (`KnownBugSuccessorOfOfflineClientLacksItsFirstOutcomes`).
- **Open:** A restarted desktop that closes before it has met the client leaves it `CONNECTING`
  (`KnownBugClientMissesCloseOfDesktopThatItNeverMet`). The client cannot tell that desktop's message from one that a later desktop has outdated.
