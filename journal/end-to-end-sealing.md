# End-to-end sealing

A gateway's memory held every screen and keystroke, and it ran the cipher twice for each byte. The options were compared on
paper, and only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What one seal covers | A datagram: the desktop must know the client's MTU, and a smaller MTU loses every queued frame. | A frame, for 26 bytes. Fragmentation, parity and retransmission work on ciphertext unchanged. A changed byte costs the frame. |
| How the keys travel | A request and an answer after attachment add a round trip, which is 600 ms offshore. A key in each `SessionUpdate` adds bytes for the whole session. | Each end sends its share after `Welcome`, and the gateway keeps it for the other. Address validation takes that long anyway. |
| Nonces | The frame index: a restarted desktop reuses indexes. | A new key pair for each start, and one counter for all that it seals. |
| The broker's secret | A setter after `vuora_open_*` races with the exchange. | Two new functions that open a session. |
| Which desktop a client seals for | The newest key share: that of an exited desktop can arrive last through a slow gateway. | The one whose authentic payload arrives through the primary. A replaced peer never returns, so its traffic cannot be replayed. |

The first version ignored a key confirmation that overtook its epoch's echo. Runs with video hid that, because the first
frame also confirms the key. On a static screen no input arrived at all, which the test through a real gateway found.
