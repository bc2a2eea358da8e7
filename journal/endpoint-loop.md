# The desktop's and client's event loop

## Problem

One thread must carry one session in `libvuora` and hundreds in the lab, on portable calls, and its delay is part of the
headline p99.

## Choices

- **Our own loop around `io_context::run_one`**, with one ordered map of endpoint timeouts and one Asio timer. An
  endpoint's timeout changes after almost every event, and a timer that is already due then fires with no system call.
  A timer per endpoint was not built, so there is no figure for it.
- **Input before timers after a pause.** A gap of 20 ms between two clock readings makes the loop drain its sockets
  first. Otherwise a client that resumes from SIGSTOP judges a gateway silent while its echoes wait in the socket.
- **No timer slack setting.** The plan was to lower it, but Asio waits on a timerfd, which Linux does not slacken.
- **Half-close.** `close` with unread input sends a reset and discards unsent output, which would be the client's final
  ledger record. A closed link shuts down its sending side and reads on, for at most 1 s.

## TCP congestion control

This machine's default is BBR, which paces even on loopback. `storm.toml`, shortened to 13 s for the first pair and 9 s
for the others, run alternately on 8 cores. The first pair ran while the machine was noisier.

| Pair | Capture to gateway queue, `light_agents` p99 / p99.9, BBR | The same, CUBIC | Light p99, BBR | Light p99, CUBIC |
| --- | --- | --- | --- | --- |
| 1 | 1.50 / 3.07 ms | 1.11 / 2.93 ms | 4.54 ms | 3.31 ms |
| 2 | 0.33 / 0.58 ms | 0.32 / 0.49 ms | 1.76 ms | 1.65 ms |
| 3 | 0.48 / 1.49 ms | 0.31 / 0.49 ms | 2.39 ms | 1.70 ms |

I expected BBR to cost milliseconds at the median for 300 KB frames. That was wrong: the medians differ by 0.02 ms at
most. The gain in the tail is within the spread between runs, and BBR always ran first, but it has the same sign in all
three pairs and costs nothing. Outgoing connections select CUBIC, or Reno where an unprivileged process may not. Reno
was not measured.

## Where the time goes

`perf record` for 3 s of the storm, with 100 sessions in five processes per role. Desktops used 0.64 cores and clients 0.45.

| Share of samples | Desktops | Clients |
| --- | --- | --- |
| Context switches | 26% | 30% |
| Send calls, with loopback delivery | 37% | 10% |
| Receive calls | 3% | 15% |
| AES-GCM | 7% | 4% |
| `timerfd_settime` | 6% | 3% |
| `epoll_ctl`, which Asio calls for each wait | under 2% | 5% |

A hand-written epoll loop could save at most the last two rows, under 8%, and would lose portability. It was not built.
