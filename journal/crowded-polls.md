# Polling every relay within 4 s, also when it is crowded

**The problem.** One honest relay must be enough, so a node must ask each within P2's 5 s. It asked a crowded one every 7 s
([deadline-15](bugs/deadline-15-liars-beside-crowded-relays.md)). At 4 s a node polls 2.75 times a second, not twice, and an overloaded port
that counts packets pays for that with blocks.

Figures are goodput in percent, in virtual time. *Overload* is `tessera-sim --crowd --port packets --load 1.5 --patience 50`, whose test asks 60 of seed 4.
*Hijack's end* is `--crowd hijack-end --port true --seed 18`, whose test asks 90.

| | Overload, seeds 4 to 7 | Hijack's end |
|---|---|---|
| 7 s | 61, 62, 60, 61 | 91 |
| 4 s | 59 | 90 |
| 4 s, and 7 s while the node is behind | 61 | 92 |
| 4 s, and **A**: 5 s while it is behind | 59, 62, 58, 59 | 89 |
| 4 s, and **B**: one question for neighbours in a round while none is listed | 57 | 90 |
| 4 s, and a bare notice only once from a strained port | 58 | 90 |
| That, A and B | 60, 63, 62, 60 | 91 |
| The same, and no second relay's notices from a strained port | 62, 65, 65, 65 | 90 (89.8) |
| 4 s, and **C**: both kinds of notice spared only while the strained port is still serving | 62, 63, 62, 62 | 88 |
| **Chosen:** A, B and C | 63, 65, 63, 64 | 91 |

The hijack's end is set by its last delivery, and moves by two points with changes that cannot matter to it. So that column decides nothing, and its test has little slack.

**7 s while behind** costs the ports nothing, since a stale node vouches for nothing. But on catching up its answers may be 7 s old, so it must poll before it says
`fresh`. Seven of the crowds' tests then failed. Those that were read had missed P8's deadlines, probably by that wait. Its code is in [a patch](crowded-polls.patch).
At 5 s no answer is older than P8 allows, and nothing waits.

**Spare notices** are what pays. More polls tell a node of a block sooner, and a request that joins a long queue gains nothing from an early start.
A port counts as strained for a minute, which would take them from every herd. Hence C, which spares them only while requests are being served.

**B** saves 4,600 packets a run, but only where nobody serves, as in these crowds.

**A test with newcomers** then failed, though the polls were not the cause. [Upkeep on the port](upkeep-on-the-port.md) has that trace.

**One upkeep datagram** came [later](many-clients.md), and A went with it. The renewals that could ride on a poll are 4,500 of the run's packets, and the polls add 30,000.
