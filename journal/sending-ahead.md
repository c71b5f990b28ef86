# Encrypting what is sent ahead

## The problem

With `--send-all-transactions`, a pool's private transactions crossed its path and the mesh in the clear. Their ids
gave them away too. A relay also had no way to tell which of them it may show to others.

## Options for the nonce

| Option | Verdict |
|---|---|
| The envelope's counter | It has 32 bits and starts at random, and a pool's session never changes. Restarts would reuse nonces. |
| 24 random bytes | Sound, unless a machine image is restored: protocol logic draws from a seed given at its start. |
| A keyed BLAKE2b of the message | Chosen. It needs no state. It shows when a message is sent again, which the sizes do already. |

With the tag that is 40 bytes of 1,200, and the mark is 5 more.

## Marks

A mark belongs to a datagram's transactions, and a list has a bit for each id. A relay that holds a transaction as
private asks for it again when someone lists it as public. Taking the list's word would be cheaper, but then eight
bytes of an id would publish another pool's secret. The relay that a pool talks to sets the pool's id, a hash of its
name, since two relays' rosters may differ in order.

A node answers `mempool` with the same `inv` as it announces with, and Bitcoin Core does so on a timer. Two pings
could fence the answer off, but that rests on each node's order of sending. So nothing from a node that was asked is
public.

## Work that a sender could multiply

| Where | Was | Now |
|---|---|---|
| Forwards waiting for a peer | Each offer from a peer searched them all. After 3,000 quick blocks that was 95% of the time. | The last 1,024 are kept by number, and cancelled in constant time. |
| One-byte chunks with gaps | Each made a range: 2 million for 4 MB. | Short chunks may split a gap once for each KB of the part. A tree in place of the vector would not have bounded the memory. |
| Short slices of a transaction | Likewise. | Only the last slice may be short. |
| Receipts | Every relay asked every peer: 64 for a round of offers. | Each asks two: 24 at most. |
| Detours | A relay answered each copy, and each answer went round the mesh. | It answers one. |

Seed 27085096 never ended because two replaying attackers each sent a copy for every answer to a copy. The real gate
drops repeats and the simulator has none, so its attacker now has a line of 2,000 copies a second for each link.
