# A repeated run deleted the user's files

**Found by.** Independent test of the documented commands.

**How it showed.** `simulate` into an earlier output directory removed `video/recording.mp4` and `logs/notes.txt`, and
`search` removed a note in `seed-1`, with exit code 0.

**Cause.** The status file was taken as proof that the run owned whole directories.

**Fix.** A run removes only paths that a run writes, and that the earlier run's manifest lists. It refuses a foreign file
with such a path, and removes only empty directories. An interrupted run and `nodes/` have no manifest, so there the path and
the status file decide.

**Cost.** A new kind of run file needs a pattern in `run_files.cc`.

**Test.** `RunDirectoryTest.KeepsForeignFilesInsideItsDirectories` and `RefusesForeignFileWithTheNameOfItsOwn`.
