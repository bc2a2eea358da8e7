# `--validate` accepted invalid configurations

- **Found by:** an independent test of the operator's tools.
- **Symptom:** It exited with 0 for an archive inside `data_directory`, a static list without this gateway, two listeners on
  one port, and a `data_directory` that is a file.
- **Cause:** The checks were missing.
- **Fix:** A start, a reload and `--validate` refuse these. They also refuse port 0, an `archive` that ends in a slash, and a
  loopback `peer_advertise` in a fleet of several hosts. `--validate` reads a generated `admin.token`, and relative paths in
  the archive's URI start at the file.
- **Cost:** A gateway that ran with its archive inside `data_directory`, or without its own entry in `gateways`, needs that
  corrected before the upgrade.
- **Test:** `GatewayConfigTest`, and `test_validate_reads_every_file_that_a_start_would`.
