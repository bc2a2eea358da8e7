# A session in a fleet of two had no standby for 10 s

- **Found by:** independent test of the C API.
- **Symptom:** With a slow client set-up, `has_standby` stayed false for 9.5 s.
- **Cause:** The connection to the seed address was released as unused, and its back-off of 10 s blocked the only
  possible standby.
- **Fix:** An endpoint's first release has no back-off.
- **Cost:** At most one more handshake for each endpoint.
- **Test:** `ConnectionSetTest.RedialsAtOnceOnlyAfterFirstRelease`.
