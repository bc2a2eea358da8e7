# A drop at a connection's end has no cause, and one beside an overflow may have the wrong one (open)

- **Found by:** the fault search and real failover runs (K12, K13).
- **Symptom:** Datagrams after the client's last report are dropped as `unknown`. A network loss within the reordering window
  of a socket overflow counts as `client_socket_overflow`. `sent` is exact in both cases.
- **Why the first has no fix:** Take a client that dies just after a datagram was due. In one run the network lost the datagram,
  and in another it waited unread in the socket. Every surviving machine has the same evidence in both, so any cause but `unknown`
  is false in one. The same holds while a client's last record has reached no gateway; its state file keeps that record.
- **Why the second has no exact fix:** The kernel's counter rises by one for a dropped GRO batch of any length, and does not name
  it. A gap of five datagrams with a rise of one is five overflows in one run, and two overflows and three network losses in
  another. Without GRO the number is known, but not which datagrams, and so not their bytes. Windows has no counter.
- **Failed attempts:** [Keeping a closing link open](ledger-storage.md#gaps-that-nothing-settled), and
  [matching gaps to the overflow's count](fault-search.md).
- **Test, expected to fail:** `ConnectionHistoryTest.LossAtTheEndOfAConnectionHasACause`.
