# A desktop that closes during its client's outage reports shown frames as lost

- **Found by:** the tests of [a client's return after the close](offline-client-lacks-last-outcomes.md).
- **Symptom:** The desktop reports the last few shown frames as `session_closed`. The client and the ledger count them as shown.
- **Cause:** The outage lost their confirmation, and the desktop reports every unconfirmed frame when it closes.
- **No fix is possible.** Take two outages that outlast the close, which may take only 10 s. One starts just before a frame reaches
  the client, and the other just after it, before the client's next datagram. The desktop and every gateway receive the same
  bytes in both. A report is false in the second, and without one the desktop misses the loss in the first, along with that of
  every frame that it sent during the outage. The error is at most the frames of one round trip and one feedback interval.
- **Test:** `FrameOutcomesTest.KnownBugDesktopThatClosesDuringOutageOfItsClientReportsShownFramesAsLost`. The other tests of
  such a close start their outage after a confirmation, and have no exemption.
