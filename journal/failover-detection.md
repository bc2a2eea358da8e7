# Failover: detection, and how the two ends meet again

## Problem

A session must resume within 2 s, with a median under 1 s. A 300 ms stall, a 3 s outage of the client's link and a pause of
an end must move nothing. Figures are from `vuora simulate`, one seed each, unless marked as real.

## Detection

| Option | Result |
| --- | --- |
| 600 ms since the last echo | Rejected on paper. A paused endpoint sees every gateway as silent when it resumes. A 300 ms stall, the 100 ms echo interval and two lost echoes also reach 600 ms. |
| Any datagram counts as an echo | Rejected on paper. Under an upstream cut, a light flow keeps receiving video while its input is lost. |
| **550 ms of unanswered heartbeats, while another gateway has echoed for 400 ms** | Chosen. Silence accumulates only when a heartbeat is sent, so a pause adds at most 200 ms. An overdue client asks for immediate echoes. |

With the chosen rule, 120 sessions at 2% burst loss or 5% random loss went through 58 stalls of 300 ms each with no move.
A silent kill resumes at a median of 732 ms. Detection is about 535 ms of that: a kill with a reset takes 198 ms.

One threshold did not fit TCP tunnels. Two of 20 tunnelled sessions at 2% burst loss moved within 60 s with no fault,
presumably after consecutive retransmission timeouts. With 1,100 ms for tunnels, none did.

## Meeting again

The first version assumed that an end with no working gateway knows it. That was wrong three times.

| Failure | Cause | Fix |
| --- | --- | --- |
| Three of eight gateways cut towards clients: 7 of 31 sessions missed 2 s, and the worst took 5.2 s | The client reported only through links that echoed, and the desktop saw nothing wrong | The report also goes through silent links. The worst became 2.0 s. |
| Primary and standby both cut from the client (found by reading, after the row above) | To the desktop this looks like the client's own outage, so it dialled nothing | The desktop searches while the client is silent, but moves only on a report. |
| Desktop cut off with no standby: search seed 387 never resumed | The client's primary still echoed, so the client dialled nothing | The echo says when the desktop has been silent for 550 ms. |

A restarted client could search the fleet for its desktop, but clients that start before their desktops would then dial
every gateway. Instead, the desktop always stays connected to the top-ranked gateway that it can reach.

## When to dial the standby

Dialling primary and standby together made 4,000 simultaneous handshakes in `restart.toml`. The real run collapsed at
start-up, with false TCP fallbacks and low path estimates as further causes. A new session now dials one gateway, and the
standby 300 to 800 ms after activation, which halves the initial handshakes. Its effect was not measured separately
from the transport's fixes. The cost is up to 0.9 s without a standby, which is how the fault search found seed 387.

## Not built

A drain could keep the old gateway sending until the new one has shown a keyframe. That needs two live epochs at the
client. The simple move keeps the picture under 431 ms old in a real run, against a limit of 500 ms.

## Known weaknesses

- Without a standby, recovery depends on TCP's handshake. Search seed 30351 took 3.0 s because one dial took 3 s, the
  delay of two lost SYNs at 1% loss. A second, parallel dial would hide that.
- If a gateway dies 0.2 s before a session closes on a lossy link, the client's last record may reach no gateway. This
  happened to two sessions in one run of 100. The ledger then books those datagrams as `unknown`.

## Outages with no other gateway

The fault search always left a healthy gateway, so it never saw TCP's back-off. Random scenarios with one gateway did: a stream
that is cut for 3.5 s next retransmits at 6.2 s, and a first dial during a partition waited 6 s. A silent gateway is now dialled
again in parallel.

- The first version repeated a refused dial at once, and hung the simulator. It now obeys the gateway's back-off.
- Behind an overflowing 3 ms queue, a client got frames but no echo for 1.5 s, and replaced a working connection.
- The link model gave each lost segment its own back-off, so a stream stalled again after it had recovered. It now has one timer.
- A report that a partition had delayed by 3 s made a killed client look younger than its successor, which was then closed for
  good (seed 3008527). The link's only clock sample was the delayed one.

## The client's stream after a long cut

When a cut ends, the client's echoes return at once, but its stream stays in TCP's back-off. The desktop replaces its own stream,
which closes the client's connection, and that Close arrived seconds late.

| Option | Verdict |
| --- | --- |
| Repeat the Close in a datagram | Not built. The ledger record is final by then, so the datagram would be uncounted, or the close would need a new state. |
| Replace the client's stream after every long silence | Not built. An outage of the client's own link would then cost a reconnection, and could move the session. |
| **Replace it only while the echoes say that the desktop is absent too** | No change to the protocol. |

An interval that doubles without limit cannot resume within 2 s of the end of every cut, so it stays at 600 ms, with at most four
links to a gateway. A pause of 8 s costs 12 dials per endpoint in place of 5. With 1,000 sessions that used up the relay's 20,000
descriptors, because it kept both sockets of each abandoned dial. On 32 cores, the last of them resumed 0.78 s after the pause,
against 0.72 s before, in one run each.

## Slow paths and blocked UDP

- Behind a download's queue of 1 s, no session reconnected, and thousands of frames had no outcome. I first scaled the stall
  timeout by the Hello's round trip, which alone fixed none of five scenarios. The cause was in the path validation: the client
  tries the tunnel every 500 ms, and each trial replaced the challenge that was on its way over UDP. A challenge now depends only
  on its route and on the number of validations, which fixed all five.
- When UDP became blocked, the primary could count as failed during its own change to the tunnel. An answer to a trial now defers
  that verdict. Together with the previous change, that removed the needless move from six of six generated scenarios.
- Through a tunnel with 1% loss and 60 ms of delay, seven resume keyframes of 80 KB in a row were late. Each repeated one now has
  half the budget, down to 20 KB. On a long path the first one also waited 60 to 90 ms for the client to confirm the epoch, so its
  grant comes later.

## Under steal time

The worst of three runs of the fault table on 8-core VMs with up to 23% steal time. The three gaps over 167 ms came at 18% or more.

| Fault | Median resume, ms | Worst, ms | Worst at 4 Mbps, ms | Longest gap between a light session's frames on another gateway, ms |
| --- | --- | --- | --- | --- |
| Kill | 237 | 301 | 251 | 187 |
| Silent kill | 783 | 1,016 | 767 | 147 |
| 5 s pause | 773 | 859 | 859 | 166 |
| Cut from clients to gateway | 868 | 1,054 | 913 | 204 |
| Cut from gateway to clients | 811 | 879 | 833 | 136 |
| Cut on the clients' side, both ways | 797 | 882 | 882 | 131 |
| Cut from desktops to gateway | 813 | 855 | 833 | 162 |
| Cut from gateway to desktops | 767 | 1,033 | 798 | 216 |
| Cut on the desktops' side, both ways | 765 | 821 | 798 | 123 |
| Silent kill while etcd and PostgreSQL are down | 752 | 837 | 797 | 154 |
| Silent kill and wipe, then the archive wiped | 744 | 790 | 775 | 133 |
