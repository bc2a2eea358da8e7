# An independent check of release 0.4.0

A model that had written none of the code listed what the manual promises, recorded real endpoints and API calls while the fleet failed,
and judged that record with clauses of its own. `scripts/fleet-audit` repeats it. It found eight wrong answers that are now fixed. On the final code,
one resume of 260 missed promise 5, and ledger records were lost only when the archive was lost together with gateways' disks.

## The promises

The clauses are in [`tools/fleet_audit`](../tools/fleet_audit). [The audit](../docs/audit.md) already judges bursts, gray failures' times and restarts of endpoints.

| Source | Promise | Clauses |
| --- | --- | --- |
| Promise 1 | Each frame of each monitor, observer and camera has one outcome, in order, with the submitted bytes and a decoded reference, or a true reason | `content`, `frame_*`, `*_outcome`, `reference_decoded`, `reason_*`, `loss_reported_once`, `reported_loss_is_true` |
| Promise 2 | Nothing is sent or shown after 250 ms, and a reported age is true | `send_deadline`, `show_deadline`, `age_is_true` |
| Promise 3 | Sessions and accounts get their weighted share, under an account's cap | `fair_share`, `account_rate` |
| Promise 4 | The ledger balances, and equals the wire and the endpoints' counts, from every gateway, page, minute and the archive alone | `ledger_*`, `final_query_answers` |
| Promise 5 | A keyframe follows a failure within 2 s; moves and reroutes have a cause; a reroute returns; a drain loses nothing | `resume_time`, `picture_age`, `fleet_return`, `move_has_cause`, `reroute_*`, `drain_loses_nothing` |
| C API, browsers | Input and channel bytes arrive once and in order; the newest cursor arrives; audio is repaired | `message_order`, `*_delivery`, `unconfirmed_has_outage`, `cursor_newest`, `audio_*`, `browser_transport` |
| Observers | An observer is named first, and gets and sends only what its permissions allow; the input has one owner | `observer_*`, `input_owner` |
| Zones, slots | The standby is in another zone; `max_sessions` holds; `fleet_full` is true | `standby_zone`, `*_slots`, `fleet_full_is_true` |
| Policy log | No gateway acts against a change 5 s after its confirmation, or invents one; logins and changes survive a minority's failure | `change_*`, `rotation_in_force`, `accounts_listed`, `refused_after_change`, `close_was_requested`, `login_*` |
| Queries | An answer without an error is whole and current | `query_is_current`, `range_is_whole`, `list_*` |
| Events | Every start, move and end appears once, truly and in one order, also to a reader that follows a cursor | `event*`, `follower_*`, `move_has_event`, `session_has_end`, `*end_is_true`, `end_follows_start` |
| Operations | No process crashes, and no session closes by itself | `*_exit_code`, `stays_open` |

## Method

Six gateways in three zones, with 24 Mbps uplinks, run with etcd and PostgreSQL 15 on the audit's kernel network. 35 lasting sessions overload them: storms in three
accounts, up to three monitors, links of 4 Mbps with 2% loss and 150 ms, five observers, and three Chromium processes on WebTransport and WebSocket.
Every 2 s a broker starts a session, then closes, ends or revokes it, tries its old tokens again and reuses its id. It also changes accounts,
weights and keys. Each policy key only gets higher values, so each read has a lower and an upper bound. Readers poll every gateway, also while it is cut off.

Each payload starts with its sender and a sequence number, and both ends print its checksum. `tcpdump` gives the wire bytes. A missed time is inconclusive if
the machine withheld the cores for as long.

`--plant-faults` changes the record once for each of the 78 clauses, and fails unless the clause reports that. It exposed one weak clause:
`move_has_event` had left out every session that was ever rerouted.

## Fixed findings

| Finding | Trigger |
| --- | --- |
| Events were up to 214 s late | A restored or wiped archive |
| 40 of 57 running sessions got an `end` event | A pause of the fleet; 7 did after a pause of one other gateway for 1.2 s |
| A move had no event | The session returned to a connection that it had kept |
| An `end` preceded its own `start` | An upload had locked the start's row; the first fix introduced this |
| The session list omitted a streaming gateway, and did not name it | A cut from etcd and its peers for over 8 s |
| `vuora ledger --archive` exited with 0 for a short total | A wiped archive while a gateway was down |
| Camera frames were shown 9 s late, and audio had an age of 10 ms instead of 9.7 s | A pause of the session's gateways |
| A valid token's renewal got 403 | A key rotation while the gateway was cut off |

**Wrong guess:** that mirrors caused the false `end` events. An endpoint's copy of an open record did. **Noise:** with 57 sessions, or beside other work, the browsers
lacked CPU time and froze for up to 20 s. No run on idle cores showed that.

## The final code

One run of each plan on 6d30e454, on six cores of a 32-core VM whose stalls were under 1 s a run:

| Plan | Faults | Frame outcomes | Resumes; the worst for a user, s | Clauses that failed |
| --- | --- | --- | --- | --- |
| `zones` | Zones killed, wiped, paused, cut and drained; the archive restored and wiped | 565,553 | 49; 1.17 | `event_is_true` 9, `standby_zone` 1 |
| `fleet` | The whole fleet killed, paused and rebooted; one-way cuts | 576,568 | 37; 1.02 | `age_is_true` 14, `fair_share` 1 |
| `compound` | Two zones at once; loss; no UDP; disks lost with the archive | 416,039 | 26; 1.83 | Seven about the ledger and events, `age_is_true` 50, `fair_share` 1 |
| `long` | Outages of up to 70 s; a retired zone | 755,327 | 18; 0.54 | None |
| `full` | Too few slots for the loss of a zone | 448,622 | 64; 1.47 | `fleet_full_is_true` 3 |
| `reroutes` | Stalls and cuts from 25 ms on | 330,927 | 66; **4.4** | `resume_time` 1, `picture_age` 1, `age_is_true` 3 |

All 5.7 million payloads were intact. No channel block (164,033) or input event of a session without a trainer (315,674) was lost without a report, and none of 261,784 policy reads was wrong.
Of 253 reroutes, 252 followed a fault or a stall of over 40 ms, and one a stall of the machine. The 39 after a stall of at most 300 ms returned within 5 s. The nine drains of light sessions lost no frame.
A token's `zone` held for 24 of 24 sessions on a separate idle fleet.

## Open

1. **A session without a standby froze for 4.4 s.** It had none 6.5 s after a balancing move, probably because an earlier fault had used its dial budget. Its gateway was then cut off from
   the desktops only. The desktop dialed four gateways, but the client's primary still answered, so the client dialed none until the cut ended. A client should search when its desktop is silent.
2. **Disks that are lost together with the archive lose closed records, and queries do not notice.** `compound` lost two zones' disks and the archive twice within 40 s, and with
   them all or part of 28 of 486 flows, and their events. A restored gateway had not read its log back from the archive 26 s later. One zone with the archive lost at most 365 bytes.
3. After such a loss, a range query can omit a connection's first minute without an error, and an event's time was up to 79 s late.
4. For up to a second after an outage, the `age_ns` of a client's audio and camera frames was up to 0.5 s too high.
5. A login reported `fleet_full` for 1.1 s beside free slots, during a drain. A standby was in its primary's zone for 8 s after a balancing move.
6. Two of 12,148 shares were 11 to 12% off. One was 0.57 Mbps, which cannot carry that storm's keyframes.
7. Not checked: crashes of endpoints together with these faults, the viewer's decoding, `policy accept`, token expiry, clock steps, and more than six gateways.
