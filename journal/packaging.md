# Packages and the operations page

## Decisions

- Installing or upgrading never starts or restarts the service. Debian's usual restart would let one fleet-wide
  upgrade stop every gateway at once.
- The unit has a fixed user. `DynamicUser` removes the user's shared memory when the service stops, and the ledger's ring
  must outlive a crash.
- `vuora drain` leaves the process running, so the operator decides when it restarts. SIGTERM drains and then exits.
- The package generates an admin token, because any local user could otherwise issue session tokens.

## Trial

The shell blocks of the three-gateway set-up were extracted from `docs/operations.md` and run, changing only `ID`, on three
debootstrapped Debian 12 machines under QEMU with real systemd. A clip of 150 frames crossed the fleet with no loss.
Reload, restart after SIGKILL, reinstall, drain and purge also worked under the hardened unit. The sections on PostgreSQL
and etcd were not part of this trial, and the dashboard was never opened in Grafana: only its queries are tested.

The trial found two defects that the process tests had missed:

| Defect | Fix |
| --- | --- |
| `postinst` read `/dev/stdin`, which does not exist in a chroot without `/proc`, as in an image build. | It writes the file directly. |
| `vuora status --session` showed 0 frames for that clip. It read the local log and archive, and the session had run on a gateway with another SQLite file. A shared archive that lags or is down had the same effect. | Every gateway now adds its log's last hour to the reply. |
