# Replaced hosts outvoted a healthy fleet

- **Found by:** an independent test of the policy fixes.
- **Symptom:** After the third failed host was replaced, a fleet of three refused new sessions.
- **Cause:** A silent peer that had left etcd counted until its id returned.
- **Fix:** It counts until the fleet is as large as before its departure. A timeout would let hosts that are cut off one at a time form a second majority.
- **Cost:** Hosts that lose power and are not replaced still need `vuora policy accept` once they are half of the fleet.
- **Test:** `FleetTest.ForgetsOneSilentPeerForEachReplacement` and `FleetTest.ForgetsPeerThatIsReplacedBeforeItsProbesTimeOut`.
