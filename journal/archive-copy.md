# Copying an archive by command

Up to 779f3ced, each gateway copied its previous archive by itself, and guessed whether that was a dump, a standby, a copy or another fleet's. The guessing took 1,038 lines,
caused 14 recorded bugs and left four known issues, most of them silent omissions. Now a query fails until an operator says what happened.

| Option | Verdict |
| --- | --- |
| A random id for each archive | A dump has its source's id, so a stale one would pass for the original. An id also cannot show that a gateway kept writing after the copy. |
| Compare locations | Three hosts each have `/var/lib/vuora/archive.sqlite`, and one database has many URIs. |
| A random id for each period in which a gateway uses an archive | Chosen. |

The gateway writes that id to the archive before its first upload. After a move, it adds the id to the new archive as pending. A copy reads the pending ids first, then copies
the rows, and then settles the ids that the source holds. So a copy counts only for gateways that had left before it began, and a gateway that moves later makes queries fail again.
Settled ids travel with a copy, so a second move does not ask for the first archive. A wiped target loses them, and rightly asks again.

A gateway that is lost before it moves never adds its id. The copy therefore refuses to finish while the source shows a gateway that is active and has not moved.

Release 0.2.0 kept no list. A log that is older than the list, beside an archive without its watermarks, counts as one unknown previous archive.

The copy keeps each row's uploader. The migration booked all rows to the gateway that copied them.

## When a copy is needed

`DATA/used_archives.v2` lists a gateway's archives, so a wiped gateway names none. Another URI of a database needs no copy if that has not restarted
since the gateway last used it. A gateway counts as still using the previous archive if it did within 3 minutes, and has neither moved nor stopped.
