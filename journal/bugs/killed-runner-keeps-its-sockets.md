# A killed runner's sockets stayed open

`test_lost_host_leaves_the_other_records_and_an_invalid_run` once blocked: host 0 waited on the socket of the killed host 1, which never
closed. 56 repetitions passed.

The runner tests `pidfd_getfd` on a child that it forks and kills. That child only called `pause`, held a copy of every socket, and
had no parent-death signal. The runner makes this test just after it publishes the start time, which is what the test waits for before
its kill. A kill between the fork and the runner's own `kill` left the child for ever, and its kernel answered the keepalives. This is read
from the code; the hang itself was not seen again.

Every child now comes from `fork_dependent_process`, except the cleanup process, which must outlive the runner and is forked before any
socket opens. The seed search's children had the same gap.

A silent host was already lost after 60 s, and a frozen runner after 10 minutes. But the other hosts waited for host 0 for the same 10 minutes,
so they gave up just as it continued. Host 0 now waits for 4 minutes, and the others for 12.
