# An endpoint that restarted with other addresses missed its state file

- **Found by:** a review of the state file's design.
- **Symptom:** The counts in the file were never handed over.
- **Cause:** The default name has a checksum of the seed addresses, because a token does not name its fleet.
- **Fix:** The file's unused last slot holds checksums of the token and of up to 298 addresses from the fleet's member lists.
  A restart takes a file of the same role, session and account if its token or a seed address is among them.
- **Cost:** One directory listing for each new session. A restart with a new token and only addresses that its predecessor
  never knew cannot be told from another fleet, and still misses the file.
- **Test:** `StateFileTest.RestartFindsItByTheTokenOrAnyAddressOfItsFleet`.
