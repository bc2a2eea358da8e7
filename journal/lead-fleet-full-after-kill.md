# `fleet_full` just after a kill (documented behaviour)

**Found by.** The [last check of clients' records](final-record-check.md)

**How it showed.** A desktop reported `fleet_full` during a restart of four gateways with one slot each, which carried three sessions.

**Cause.** The checker allowed that cause nowhere. In a repetition, two gateways had been killed, and the other two each carried a session,
so the report was true. It came once more during the start, while the gateways that had answered the desktop were full, and the session was
active 22 ms later. `fleet_full` describes the gateways that a desktop reaches, and the session keeps trying.
