# deadline-49: the only one-way path takes over 5 s to find

**Open in part. Found by** `world-attack` at full size in virtual time, with the case `real-graph+hidden+no-renting` and seed 5102.

**How it showed.** Five of 14,309 clients missed P2's deadline, and the last waited 13.7 s. The three slowest heard one relay, and reached it only through carriers that they did not hear.

**Causes.** Two stories show one each. Both have 8 relays and 24 servers, and were run with the useful server at 12 places.

| Cause | Test, of `OneWayInMany` | Late before | After |
|---|---|---|---|
| Each poll went by two neighbours, so a round of 24 took 12 s. A carrier that was tried before it had a way itself waited that long for its next turn. | `IsFoundThoughItsCarrierWasCutOffAtFirst` | 8 of 12 | 0 |
| **Open.** A carrier that has other relays cannot tell which neighbour leads to this one. Only a sidestep finds that, by lot, and each poll has just one. | `IsFoundBehindCarriersThatHaveOtherRelays`, expected to fail | 8 of 12 | 9 |

**Fix of the first.** A client with no route tries every neighbour for every relay in 3 s, which leaves 2 s for the block. With 24 neighbours it sends 72 carried polls a second
in place of 24, for as long as it is cut off, and its budget grows to match. A client whose route is only slow sends no more, since that load would feed itself.
Nothing changes with under eight neighbours.

**That does not mend the seed.** One run each, in virtual time:

| | Before | After |
|---|---|---|
| Clients late for the hijack's first block; late deliveries in all | 5; 8 | 3; 7 |
| The waits of clients 8918, 765 and 7091, in s | 13.7, 9.7, 7.0 | 9.4, **13.8**, 6.0 |
| Sends for each client and block | 144 | 145 |
| Pool delay, in ms | 203 | 203 |

**Wrong guess.** That the slow round was the whole cause, since client 8918 had needed just 12 s. With the fix, client 765 hears nothing for the time of four rounds.
That fits the second cause, but its carriers were not traced. Nor is it known why these clients lose a carrier that they have found.

**Not tried.** More sidesteps in a sweep; or a carrier that passes a datagram to a neighbour that has lately brought that relay's attestation.
