# With etcd, SIGHUP ignored the static list

- **Found by:** independent test of the operator's tools.
- **Symptom:** the log said that `gateways` was reloaded, and the list did not change.
- **Cause:** the directory got the static list only in its constructor.
- **Fix:** a reload applies added, changed and removed entries to the gateways that are not registered. Without etcd, an
  emptied list reaches the endpoints too.
- **Cost:** none.
- **Tests:** `MembershipViewTest.AppliesANewStaticListToUnregisteredGateways`.
