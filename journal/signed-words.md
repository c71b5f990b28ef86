# A signed word for every block

## The problem

Relays signed only the tip's description. Behind a neighbour, every other block was fetched on that neighbour's say, and three mechanisms made up for it: guesses at
which of a header's two bodies is valid, with marks on disk; questions for signed sizes, with a timer; and receipts as proof of side blocks, at 13 a second
([neighbour-32](bugs/neighbour-32-rivals-outrun-their-receipts.md)).

## What was built

A server keeps the signed statement by which each block came, and sends it with the description. For the rest it asks a relay for a *catalogue* of 16 blocks. That has no
digests of stripes, so the relay signs it from its index and reads no block. The guesses, the marks, the timer and the receipts are gone.

## What failed

| Tried | What happened | Now |
|---|---|---|
| The word in a datagram before the description | It was overtaken, which cost 0.7 s with `--neighbours --seed 55`. Servers sent up to 1,500 datagrams beyond their rate, where 700 are allowed (`--pools --seed 28`). | They share a datagram. A client says in its credential that it can read that. |
| Not repeating a word to one asker for 350 ms | 969 | Dropped |
| No question for sizes at all | On regtest every header has two bodies. A client whose server sent no words never got an ancestor or a rival, and servers of 6f7cb8e send none. | A body that no word covers is asked about in the next review. Servers pass such questions up, which older clients need too. |

Refusing every unsigned description was not tried, for the same reason: that server may be the one honest path. Such a description waits one round.

## Manifests do not end deadline-3

I expected them to. But a guide that withholds an announcement withholds the manifest too, and a client cannot miss what it has never heard of. The one thing that a guide must pass
on is the attestation, so that has to cover the side blocks. Its layout is fixed, and its one flag is read as "not zero". That byte now holds a mark of the side blocks in
126 values. The mark is keyed by the attestation's root, so a chance match lasts for one attestation.

## Mixed releases

`cut_off_across_activation`, plain and with `--restart --far`, passed with a client of 6f7cb8e behind new servers, and with a new client behind servers of 6f7cb8e. One run each.
