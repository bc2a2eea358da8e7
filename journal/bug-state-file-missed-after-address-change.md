# An endpoint that restarted with other addresses missed its state file

- **Found by:** a review of the state file's design.
- **Symptom:** The counts in the file were never handed over.
- **Cause:** The default name has a checksum of the seed addresses, because a token does not name its fleet.
- **Fix:** The file's unused last slot holds checksums of the token and of up to 298 addresses from the fleet's member lists.
  A restart takes a file of the same role, session and account if its token or a seed address is among them.
  Otherwise it waits for the fleet's list of gateways, takes the records of each such file that knew one of those addresses,
  and removes that file once its own has them.
- **Cost:** Up to two directory listings for each new session.
- **Test:** `StateFileTest.RestartFindsItByTheTokenOrAnyAddressOfItsFleet` and
  `.RestartWithNewTokenAndAddressAdoptsTheRecordsOnceItKnowsTheFleet`.
- **Remains:** A new token after every address of the fleet has changed. Neither a token nor a message of `vuora/2` names its
  fleet, so the restart sees the same as in another fleet with that account and session id, which must not get the records.
