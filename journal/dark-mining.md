# How a client learns what is dark

This is the rule of 0.6.0. [Signed blocks](signed-blocks.md) have replaced it.

Relays knew that 58% of the mining power was silent while an exchange stayed `fresh` and was robbed. The client needs that share in a form that no one relay can raise or hide,
also when it reaches one relay or only neighbours.

## How the word travels

| Way | Verdict |
|---|---|
| A byte in the announcement | Clients of 0.5.0 parse it strictly, so it cannot grow. It is one relay's word, and a client in a hijack often hears only one. |
| A field in the attestation | The same, and a volunteer of 0.5.0 would drop it, which cuts off those behind it. |
| Each relay signs a word a second, and all pass them on beside polls' replies | No new datagram. But only a wall clock could date a word that comes by another relay, and a liar would repeat old ones. No other proof here needs a client's clock to be right. |
| Words bound to the signer's tip | No clock. But a liar holds six blocks back, and gives them all with words that still count. |
| **A survey over the client's nonce,** which its relay has two peers sign too | Chosen. It reuses the nonce tree and the roll call of extents. |

The price is one datagram of about 650 bytes to each client every 2 s: 0.23% of eight 10 Gbit/s ports with 70,000 clients, by arithmetic. A client with a relay in reach sends nothing more, since the question
rides on a poll. One behind neighbours sends one question in 2 s. A longer period would delay each credit.

Three findings are enough whoever picks them: with one liar, their median lies between two honest ones. Two count only if they agree.

A survey lasts 9 s. Only a client that has been busy since, and so asks every 7 s, keeps it for 15 s. For a while all did, and two stories were eased for that.

**The first version cost too much on small ports.** Each round asked all peers, five times a second, and a slip sent each question in a datagram of its own. That was 2.5% of all packets in an overloaded crowd, and
seven crowd tests failed. Now a relay asks its two quickest peers every 400 ms at most, and a client asks only every 7 s while it fetches a block or its relay is crowded.

## What a relay goes by

The overview already had `silent_mining_percent`, frozen and stored. It could not be used: relays believe each other's reports and passages there, so one liar could move it at all of them.

- **Hearing.** A pool in a hijack reaches one relay, so the others need that relay's word. The pool therefore signs a sign of life each second, which is passed on. A liar could keep old signs and pass them on one
  by one, so a sign counts as of when it was made, by the pool's earlier ones.
- **Shares.** Each relay counts the blocks that were offered to it, over the blocks that came while the pool reached it directly. So neither darkness nor a detour fades a share.
  A wrong guess: that every block is offered to every relay. A run of blocks goes to one, so a block that follows a pool's within 300 ms counts as that pool's.
- **Blocks that nobody claims** count for the pool whose node brought them first, or else for nobody. Counting all of them for any dark pool would be a true bound, and would hold every exchange whenever a tiny pool crashed.
- **A pool that is only heard one way** is dark, unless its blocks come. It mines on an old tip, and a hijacker could otherwise hide a partition by passing its signs on.

## Limits

- A pool that is heard can mine in secret. A miner with no key is never dark.
- A pool that lives only on its hidden address counts as dark. To say otherwise would tie that address to it.
- A pool that closes for good is dark for a day, unless it is taken off the roster. A clean stop only delays that by ten minutes, since the pool may have come back to a hijack.
- An emptied relay with only one witness cannot know the share of a silent pool, and says so ([operator-3900](bugs/operator-3900-last-record-sets-the-shares.md)).
- A pool whose block has timed out while relays answered stays dark until its next block gets out, or for an hour.
- A pool on the roster can claim others' blocks, and then fall silent.

## The fields that were hidden

`tip_since_ms` and `need` took the lower halves of the two 64-bit editions, where their values already lay, so no byte of an announcement moved and stored ones open as they are.
One line still reads how a client of 0.5.0 says that it has no other relay, since a drain would otherwise give it no blocks. An offer's `claim` is a new last field.

## Next

1. Count the sends of surveys and of deaf pools' signs in `world-attack` at full size.
2. Let a stranded client's question travel with its attestation's. It costs one send in 2 s now, and its server one.
3. Say `unknown`, and not 0, while a listed pool with no stated share has never been heard. That needs a way to list a key that does not mine.
