# Whom a client watches

## The problem

A client that missed any relay watched all 32 neighbours, and each sent it a `Have` for each block. Watching only the close ones is easy. The hard part is that one honest
path must stay enough, although a client cannot know of a block that only a far neighbour has.

## The options

| Design | Why not, or why |
|---|---|
| Watch the close ones, and all once a block is overdue | In a split mesh, or behind one lying relay, nothing ever becomes overdue. |
| Watch all, and let a server tell far watchers only in a split | The watches remain. With blocks 30 s apart they cost more than the `Have`s. |
| **Watch all unless two relays have just said that they hear all** | It keeps P2 beside one liar and in a split. It costs a bit in the attestation, and a second relay's word every other second. |

Only the last was built. Two relays that lie together can delay a block until an honest relay's word comes by turns. To rule that out takes a datagram on every link for every block.

## Measured

The attack without its flood, at an eighth, seed 5101, in virtual time. Sends for each client and block; a block's share of the run is 4.4 s.

| | All | `have` | Watches | Attestations | Greetings | `carried` |
|---|---|---|---|---|---|---|
| Before | 275 | 43.1 | 21.9 | 30.4 | 11.0 | 100 |
| With this, and the first lanes, which left `Have`s alone | 254 | 22.9 | 25.3 | 29.4 | 9.2 | 77 |
| With later lanes, the quicker way up, and [this patch](chatter-relay-as-guide.patch) | 164 | 16.2 | 23.4 | 17.1 | 8.5 | 23 |

**The target of 70 is missed.** Watches did not fall. The scenario kills a relay, which looks like a split, so everyone watches all and then stops again.

I expected attestations to fall by a quarter, and they did not. A client whose relay answers over a one-way path has no guide, so it asks all close neighbours in every round.
The patch ends that. It is not applied: `LongLine.*` and `SoundCarriers.*` then fail, probably because carriers rank their next hops by those answers. Its own gain was not measured apart.
