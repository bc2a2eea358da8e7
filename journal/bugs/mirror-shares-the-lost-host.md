# A gateway chose a mirror on its own host

- **Found by:** an independent test of the ledger's mirror.
- **Symptom:** With three gateways on one host, the loss of that host with both endpoints left 4 of a session's 1,400 datagrams.
- **Cause:** The mirror, the receivers of pushed records and the witnesses of a run were random peers, whatever their host.
- **Fix:** The mirror is on another host, by its peer address. Once none answers, a second sender keeps a mirror on the local
  host, while the first goes on trying. Each push and each announcement of a run includes a peer on another host.
- **Cost:** One more thread. After an outage of all other hosts, a gateway that shares its host feeds two mirrors until it restarts.
- **Limits:** Gateways of one machine with different host names or IP addresses count as different hosts. A run that three
  local peers have witnessed is not announced to a host that joins later.
- **Test:** `TwoHostLedgerCopiesTest`.
