# A picture freezes for seconds on a link of about 0.5 Mbps (K48, open)

- **Found by:** The fault search. `picture_age` breaks in 9 of the 20,000 seeds from 2,000,097,000,000.
- **Tests:** Seeds 2000092000138, 2000092002375 and 2000097007819 are expected failures.
- **Fix:** None.

| Seeds from 2,000,097,000,000 | Trace |
| --- | --- |
| 1199, 7819 | At a round trip of 550 ms, the first keyframe overflows the link. Audio, cursor updates, loss notices, echoes and the probes of a gateway comparison then take 0.3 to 0.7 Mbps of a link or share of 0.5. They fill the in-flight limit, which they ignore, so keyframes of 3 KB expire unsent for 1 to 3 s. |
| 11095 | At the same round trip, a policer of 0.7 Mbps drops four keyframes, of 33 to 3 KB, before the first cuts take effect. |
| 5714, 11704, 12296 | The capacity falls to a quarter or less in front of a buffer of 0.5 to 1 s. Video stops within 0.3 s, but the same small datagrams take 0.25 to 0.5 Mbps, so the queue drains slowly. |

## Failed attempts

| Change | Result |
| --- | --- |
| The in-flight limit covers the rate of the messages if that exceeds the budget. | Some keyframes of seed 1199 start, but expire or are lost, because the shared link is full. |
| No urgent comparison behind a queue of over 100 or 20 ms. | The freeze of seed 7819 is 0.3 s shorter. |

Neither made one of the ten freezing seeds that were tried pass, alone or together, so both were removed. A fix probably needs
one budget for all small datagrams, and fewer of them, since their headers are most of their size.
