# A client missed its desktop's close in a short outage

- **Found by:** An independent test of the C API. The list of known bugs had the same for frames (K55).
- **Symptom:** The client never closed, or lacked its last outcomes if it returned after 3 s.
- **Cause:** The desktop waited only while frames were unconfirmed, and took a silent client for an absent one.
- **Fix:** It waits for `ClientEnd` for up to 7.2 s while a gateway has the client's connection. The client sends that
  as soon as it has every outcome.
- **Cost:** A close with a silent client takes about 8 s.
- **Test:** `SessionLifecycleTest.DesktopWithStaticScreenWaitsUntilItsClientKnowsOfTheClose`,
  `FrameOutcomesTest.ClientThatReturnsDuringTheDesktopsCloseGetsEveryOutcome`.
- **Related:** [Longer outages](offline-client-lacks-last-outcomes.md).
