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
- **Second fix:** A new token after every address had changed still missed the file, as did any new address of a single gateway.
  A gateway now appends `KeyFingerprints` to its `Welcome` and resumption tokens, and they count as the addresses do. That costs up
  to 69 bytes each. `test_restart_with_new_tokens_and_addresses_hands_over_the_state_files` shows it with one host.
- **Remains:** Every address and key changes between two runs, or the gateway runs 0.2.0. Two fleets that share a key count as one.
