# A changed pass-through fragment counts as delivered (open)

- **Found by** the review of the security design.
- **Symptom:** the frame is lost as `authentication_failed` and never decoded, but the ledger counts the datagram as delivered.
  It did arrive, with its authentic sequence number and size. Later fragments of that connection are sealed in full.
- **Cause:** the hop's tag covers only the headers, and the frame's tag cannot name the changed fragment.
- **A fix exists, and was not made:** seal every fragment from the start. That costs the gateway one more AES-GCM pass over
  all video, and one who can change a datagram can as well drop it.
- **Test, expected to fail:** `PassThroughTest.DropsFragmentWithChangedPayload`.

An endpoint can also falsify the tail of a `may_lack_tail` row. No fix is possible: the gateway's copy of that tail is lost, so
a true and a false report leave the same evidence everywhere else.
