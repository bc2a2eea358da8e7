# A gateway without etcd and without its member cache listed only its own sessions

**Found by.** Independent reading of the code.

**How it showed.** `vuora session list` omitted every other gateway, with exit code 0.

**Cause.** A missing or damaged `members.json` reads as an empty list.

**Fix.** The list fails with 503 on a gateway that knows no peer and has not reached etcd, unless it was alone in its previous
run. `vuora status` still shows only that gateway, which an operator needs for the diagnosis. Ledger queries have a list of
their own, and already failed.

**Cost.** None in a healthy fleet.

**Test.** `test_list_fails_without_etcd_and_with_a_damaged_member_cache`.
