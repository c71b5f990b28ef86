# deadline-49: the only one-way path takes over 5 s to find

**Fixed. Found by** `world-attack` at full size in virtual time, with the case `real-graph+hidden+no-renting` and seed 5102.

**How it showed.** Five of 14,309 clients missed P2's deadline, and the last waited 13.7 s. The three slowest heard one relay, and reached it only through carriers that they did not hear.

**Causes.**

1. Each poll went by two neighbours, so a round of 24 took 12 s. A carrier that was tried before it had a way itself waited that long for its next turn.
2. A carrier that had other relays could not tell which neighbour led to this one. It sent the poll into the hijack, or to its guide, which did so. Under one client in ten
   reached that relay, and only a sidestep found one, by lot. A way that led through a guide was lost again when the guide changed.

**Fixes.** A client with no route tries every neighbour for every relay in 3 s. And [servers say how near they are to each relay](../next-hops.md), so a carrier knows where to send.

| One run each, in virtual time | Before | The first fix | Both |
|---|---|---|---|
| Clients late for the hijack's first block | 5 | 3 | 0 |
| The longest wait, in s | 13.7 | 13.8 | 2.06 |
| Sends for each client and block | 144 | 145 | 149 |
| Pool delay, in ms | 203 | 203 | 202 |

**Wrong guess.** That the slow round was the whole cause, since one client had needed just 12 s.

**Tests.** `OneWayInMany.*`, with 8 relays and 24 servers.
