# An end that was never admitted took the running end's state file

- **Found by:** an independent test of the C API.
- **Symptom:** A second desktop opened on the same host, reached no gateway and closed. After a later crash, the first desktop's
  restart repeated 44 indexes that had been shown. It would also lack the newest ledger records.
- **Cause:** An end replaces a held state file with a copy when it opens, so the running end wrote to a file without a name.
- **Fix:** The held file keeps a hard link until a gateway admits the new end. A later start returns to it.
- **Cost:** That start can repeat indexes of the end that was never admitted, which no client has seen.
  [Windows was partly fixed later](windows-second-open-displaces-state-file.md).
- **Test:** `StateFileTest.RestartContinuesFromTheInstanceThatWasAdmittedLast`.
- **Failed attempt:** Returning only to a newer file. An end that was never admitted writes its copy too, such as at its close.
- **Rejected:** Letting the running end take its name back. It cannot tell a refused successor from one that has replaced it and crashed.
