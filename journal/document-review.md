# Where the documents of 0.2.0 contradicted each other, or promised less than the requirements

An independent reading of commit d3f05dc listed 19 contradictions (C) and 22 weaker statements (W). Each was read again against the
documents, and the code where a row names it, at commit ca1c123. No promise was weakened to match the product. A case in which the
product misses a requirement is a known issue. K numbers refer to [the known bugs](results-of-known-bugs.md).

## Contradictions

| ID | Subject | Result |
| --- | --- | --- |
| C1 | A lack of CPU time "excuses nothing", yet has exemptions. | docs/promises.md names the rules that apply. |
| C2 | The sizing kept the share on 3 and 4 cores, and the benchmarks did not. | docs/operations.md gives the measured misses. Known issue (K38). |
| C3 | No frame is shown late, except behind a standing queue. | The promise stays, and the exception is a known issue (K46). |
| C4 | `encoder_skipped` also named a clip's skipped frames. | docs/protocol.md has both meanings. In `ClipPlayer`, those frames take no time, so no capture tick is lost. |
| C5 | Whether a gateway can read content without a broker secret | It can if it poses as an end, as both pages say. Known issue (K31). |
| C6 | `drain_timeout_s` exceeded systemd's `TimeoutStopSec`. | The gateway sends `EXTEND_TIMEOUT_USEC`, as docs/configuration.md says. |
| C7 | A download freezes the picture from 200 or from 250 ms of queue, for seconds or throughout. | From about 200 ms, for as long as the queue lasts. Known issue (K47). |
| C8 | Two alerts overstated what a gateway refuses. | Both summaries are corrected. |
| C9 | The columns that add up to `sent` | docs/ledger.md has the formula with `in_flight`, and docs/promises.md that for the end of a run. |
| C10 | `unknown` and `keyframe_too_large` were both regular outcomes and failures. | docs/protocol.md says that each breaks a promise. |
| C11 | Sessions leave every gray failure within 3 s, with three exceptions. | The promise stays, and each exception has an expected failure (K49, K50). |
| C12 | The promises hold from time 0, but two clauses start at 3 s. | docs/scenarios.md says only that `warmup_s` exempts nothing. |
| C13 | 96% or 100% of the uplink, and grants of half of either | The gateway paces at 96% and repays debt with the rest. Grants get half of the pacing rate. |
| C14 | A restarted fleet waits for every gateway, or for an archive. | The changelog names both. |
| C15 | Accepted input arrives, but a close gives it 3 s. | docs/api.md has that limit. `ClientSession` then reports the events as unconfirmed. |
| C16 | A takeover also resets a channel. | docs/promises.md and `vuora.h` say so. |
| C17 | A light flow sends at most twice its payload, with exceptions. | docs/repair.md links to them. |
| C18 | Which clause random scenarios break most often | The README names both clauses. The random storms are a separate fault (K40). |
| C19 | The README's hardware, and the cores for 1,000 sessions | docs/lab.md gives both the busy cores and those for a valid run. The WebRTC figures come from another machine. |

## Weaker statements

| ID | The documents allow | Result |
| --- | --- | --- |
| W1 | 30,000 sessions only in simulation | Open (K37, K72) |
| W2 | A picture that is 2 s old, and none on a very poor link | No clause can require 60 fps of every link. The freezes are open (K47, K48, K49). |
| W3 | No cursor clause in `check`; batched cursors without CPU time; a flood | Only the audit judges the cursor. The flood is partly fixed (K27), and the lack of CPU time is open (K20). |
| W4 | False or `unknown` loss reasons | The drain's is fixed (K10), and an early `late` is open (K9). `LossMap` still gives `unknown` beyond 1,000 ranges, which is open. For clips, see C4. |
| W5 | Quantiles without the rig's late time; the client's own frame counts; wrong minutes | `left_out` has those frames' figures, and only a client knows what it showed. The minutes are open (K14). |
| W6 | Debt beyond 50 ms is forgiven. | No bug: the requirement is a bounded debt. It is counted, and has an alert. |
| W7 | 10 to 56% of overhead, and a wrong estimate under jitter | The overhead is reported, and no promise limits it. The estimate is open (K15). |
| W8 | Outside Linux, a socket overflow is inferred. | Windows has no drop counter, so a drop's cause can be wrong there. Open (K12). |
| W9 | No outcome for the last frames of a session that stops while cut off | A client that returns [gets them](bugs/offline-client-lacks-last-outcomes.md). Nothing can reach one that does not. |
| W10 | `queue_time` leaves out a gateway's stalls; late frames behind a standing queue | `send_deadline` has no such exemption, so no frame is sent stale. The queue is open (K46). |
| W11 | A complete late frame is decoded. | No bug: it is counted as lost and not shown, and later frames need it as their reference. |
| W12, W13 | Exemptions and tolerances of `fair_share` | Unchanged (K57, K59) |
| W14 | Known misses of `fair_share` | Open (K37 to K43, K45) |
| W15 | The definition of link time, and its exemptions | Unchanged (K57) |
| W16 | Known misses of the burst bound | Partly fixed (K44, K66) |
| W17 | `unknown` drops; a changed datagram as delivered; no datagrams from the client | The first is partly fixed (K12), and the second is fixed (K33). The ledger covers what a gateway sends, as docs/ledger.md says. |
| W18 | Losses in a crash or with a host | Partly fixed (K1, K2) |
| W19 | Over 2 s for a gray failure, a distant client or a further fault | A gateway with a gray failure has not died. Beyond 150 ms one way, `check` still allows more than the required 2 s. |
| W20 | No resume with fixed keyframes of 300 KB | Open (K52) |
| W21 | Known misses of the resume time | Open (K22, K49, K50, K51) |
| W22 | Failing seeds are skipped; the full audit and the soak fail. | The listed seeds are expected failures (K65). The others are open (K39, K41, K45). |

## Other stale statements

| Place | Correction |
| --- | --- |
| `vuora-media --help` | It named a secret in the token as the default. [That design was withdrawn](bugs/gateway-poses-as-end.md). |
| docs/failover.md | Its rates of late moves for static screens differed from [100 seeds of each case](bugs/static-screen-leaves-lossy-uplink-late.md). |
| docs/operations.md | `vuora drain` waits for at most `--timeout-s`. |
