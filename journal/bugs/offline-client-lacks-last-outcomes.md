# A client that was offline during a close or takeover lacked its last outcomes

- **Found by:** The fault search for the close, and an independent test of the endpoint fixes for the takeover
  (client-takeover-skips-frames).
- **Symptom:** The frames sent to that client had an outcome only at the desktop. After a close, the client stayed `CONNECTING`.
- **Cause:** The last notices and `SessionEnd` travelled only on connections that the outage had ended.
- **Fix:** The desktop leaves `FinalOutcomes` with its gateways, which send it to that client instance when it returns. A client that
  finds or has met a later desktop does not close.
- **Cost:** A worker keeps up to 1,024 messages, usually of under 100 bytes and at most 16 KB, and loses them in a restart. Desktop,
  gateway and client must be newer than 0.2.0.
- **Test:** `FrameOutcomesTest.ClientThatReturnsAfterTheDesktopsCloseGetsEveryOutcome` and `ClientTakeoverTest`.
- **Failed attempts:** Starting the successor of a silent client at its own start. The desktop cannot tell an offline predecessor from
  a paused one, which has those frames in its socket, so 32 frames had two outcomes. If the predecessor never returns, its frames therefore
  have an outcome only at the desktop (`KnownBugSuccessorOfOfflineClientLacksItsFirstOutcomes`).

| Remainder | Cause | Fix | Cost | Test in `FrameOutcomesTest` |
| --- | --- | --- | --- | --- |
| The ledger lacked a replaced client's last frames. | A gateway closed the stream of a refused client at once. | It accepts handovers there. | The stream stays for 900 ms. | `LedgerHasLastFramesOfClientThatReturnsAfterItsReplacement` |
| A client missed the close of a desktop that it never met. | That desktop did not search, and the client ignored its `FinalOutcomes`. | It searches for the client in its state file, and the message carries its start time. | Such a close takes up to 3 s more. | `ClientGetsTheCloseOfDesktopThatItNeverMet` |
| A client closed just after its desktop had reopened. | The first gateway without the new desktop sent the old one's close. | The client first searches for 2 s. | It closes 2 s later. | `ClientThatReturnsJustAfterItsDesktopHasReopenedStaysOpen` |

A desktop that closes during its client's outage [reports the last few shown frames as lost](close-in-outage-reports-shown-frames.md).

An independent test of these fixes found one more case: a client that is replaced while the gateway still has its connection, and returns
over 0.9 s later, handed over no last counts. It read the `Close` from a stream that the gateway had closed, and a replaced end dialled no
other. A replaced client now dials for its last handover too, and adds a minute to its age so that no gateway prefers it to its successor.
Its close can take 1 s longer (`LedgerHasLastFramesOfClientThatIsReplacedDuringAShortPause`).
