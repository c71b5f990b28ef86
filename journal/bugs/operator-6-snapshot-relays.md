# operator-6: a relay from a snapshot gave no tip, or never recovered

**Found by** model testers, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| A new client that reached only a relay from a default snapshot got no tip. | Checkpoints lay 125 to 156 deep, and that relay had no header below 100. | Relays sign any block of their best chain that is 100 deep, and such a relay collects for its own root. The others keep their deeper one. |
| A relay whose snapshot's block had lost its race stood still, and ignored a new snapshot. | Its peers said that they could continue from that block, since they held it. | Only blocks of a peer's best chain count. The status names this cause. |
| A relay on a taller, lighter branch was never told that its peers had pruned. | "Ahead" went by height. | It goes by work. |

**Rejected.** A deeper default for `snapshot --depth`: a relay with `retain_blocks = 100` cannot always
make one. Signing at any depth: one lying relay could then root new clients above a race's fork. So a
relay from a snapshot under 100 deep still gives a new client no tip until it is that deep; the manual says so.

**Cost.** None.

**Tests.** `Cases.snapshot_relay_gives_no_tip` (also `--all`), `Cases.snapshot_on_lost_branch`,
`Cases.shorter_branch_stranded_relay`.
