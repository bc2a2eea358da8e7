# A changed pass-through fragment counted as delivered

- **Found by:** the review of the security design (K33).
- **Symptom:** The frame was lost as `authentication_failed`, but the ledger counted the datagram as delivered.
- **Cause:** The hop's tag covered only the headers, and the frame's tag cannot name the changed fragment.
- **Fix:** The gateway seals every fragment, so a changed one is dropped and repaired. Clients still accept the pass-through
  fragments of release 0.2.0.
- **Cost:** One more AES-GCM pass over all video, at the gateway and the client. Pass-through on both hops had
  [saved 0 to 6%](../per-message-cost.md) of a gateway's CPU time. The change itself was not measured.
- **Test:** `PassThroughTest.DropsFragmentWithChangedPayload`.

An endpoint can also falsify the tail of a `may_lack_tail` row. No fix is possible: the gateway's copy of that tail is lost, so
a true and a false report leave the same evidence everywhere else.
