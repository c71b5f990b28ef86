# The safe height

This is the rule of 0.6.0. [Signed blocks](signed-blocks.md) have replaced it.

With 58% of the mining power cut off, an exchange stayed `fresh`, credited a deposit after six blocks,
and was robbed (`deposit_credited_in_partition`). `fresh` says only that it has what the relays have.

## Bad news comes too late

The relays call a pool dark after 20 s, so that a restart is not. Three ways to treat the blocks of
those 20 s:

| Rule | Blocks from after the cut | A healthy exchange waits |
|---|---|---|
| Stop at the notice | Count | Nothing |
| Fall back at the notice | Count until then, and a credit cannot be taken back | Nothing |
| Wait for a word that is 20 s later than the block | Never count | 22 s |
| **Wait until the pools have been heard since the block** | Never count | 3 to 5 s |

Only the last was built. It needs the relays to sign how much has been unheard for 3, 6 and 12 s too.
It also makes a hold last by itself: a restarted client has no good news, so nothing becomes safe.
The file `risk` is only there to keep the number, the pause below, and a rival whose headers were not
yet synced. The price is that a large pool's restart delays the safe height for as long as it lasts.

A pool that returns is heard before its branch has come. Without a pause, the deposit would be
credited in that second. So a block then waits half as long again as the pool was away, up to 10 s.

## The limits

- **20%.** By Nakamoto's sum, a fifth of the power overtakes six blocks in 1.4% of tries, and a third
  in about a fifth of them.
- **Three blocks behind.** With 30% of the power, a branch makes that up in 8% of tries, and four in 3%.
- **Two blocks on each side.** With "two on the rival's side", each lost race would have raised a hold
  for the moment between the winner's header and its body. In a tie of one block, either side counts.

## Wrong at first

- The pause stopped every block for as long as too much was unheard for 6 s. Four pools of release
  8be38202, each heard every 9 s, kept that true for good: a model tester saw the safe height at 0 for
  90 s, with no hold told. Each block now waits its own pause once, and one that no word vouches for
  within 30 s is the hold `dark_unknown`.
- A restart told the stored height at once. A reader that resumes on a replaced branch would have
  applied it to that. It is now 0 until the user has had the chain, and `--api` tells such a reader
  no more than the fork.
- A killed client had not synced the rival's headers, and forgot the hold until it heard them again.

## In the lab

With 3 relays, 20 nodes and 4 pools in virtual time, `holding_clients` was 0 for every reason. With a
pool of 40% cut off for 32 s, the other 23 clients held for `dark_mining`. No test asserts that field.

## A cut of the client's own

In `world-attack`, 1,341 to 2,805 clients told the hold `not_fresh` as the hijack began, for the seconds in which they looked for a way round it. Each ran
`--on-risk` twice, although its safe height was late by no more than a pool's restart makes it.

| Rule | Verdict |
|---|---|
| Let the safe height rise through a brief `stale` | Wrong: the client may lack a rival. |
| Tell a hold only once a block waits | An exchange that is cut off gets no block, so it would never be told. |
| **Tell it after 15 s** | Chosen. With P8's 5 s that is the 20 s after which a pool is dark. |

The safe height stands still from the first moment, as before: only the word `hold` waits. The 15 s run on through spells of `fresh` that are too short to
make a block safe, so a line that flaps is a hold too. A client that starts without freshness cannot know how long that has lasted, and says so at once.

On a tenth of `world-attack` (1,400 nodes, 35 pools, seed 11, virtual time), 61 clients held before and 10 after. Those ten got no block after the hijack began,
since it cut them off from every relay and neighbour, so they should hold. Nobody held for another reason. At full size (`real-graph+hidden+no-renting`, seed 12, virtual time, one run), 11 of 14,350 held, and 11 were cut off.

## Rivals that a client is not sent

See [client-3301](bugs/client-3301-unjudged-rival-holds-nothing.md).
