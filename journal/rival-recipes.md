# Transactions in a rival's recipe: no gain

## The guess

In `world-steady` the last clients seemed to wait for a rival's transactions, because its recipe includes none. The estimate was that including them would gain 200 to 400 ms.
[rival-recipes.patch](rival-recipes.patch) has two changes:

- **A.** A recipe takes as public whatever is not in the miner's split.
- **B.** A rival's recipe includes what the tip lacks, on the same terms as a tip's.

Virtual time, seed 3, one run each. Every promise held.

| | Worst block, ms | Mean of the 13 blocks | Pool delay |
|---|---|---|---|
| Full size, before lanes and the simpler pull | 1,389 | 556 | 105 |
| **Full size, with those** | **1,044** | **494** | **104** |
| And B | 1,108 | 522 | 110 |
| **An eighth** | **897** | **492** | **131** |
| And A | 904 | 485 | 130 |
| And B | 950 | 514 | 134 |
| And both | 1,005 | 522 | 135 |

Neither was kept. **The aim of 400 ms is missed.**

## Why

The worst block at full size has no rival, and its 99th percentile is already 405 to 487 ms by class. By the traces:

- The last second's transactions are on no page, so a node with a mempool must ask for what it lacks of those. That request stands behind the whole wave of recipes of 58 datagrams.
  More bytes in a recipe only lengthen the wave.
- Each of the three last clients lacked one datagram. It was told that its request was queued, got nothing, and asked again only 0.5 to 0.8 s after it had first asked.
- At an eighth, a plain notice of a rival came 55 to 110 ms before its recipe, and the client asked for a sketch that it would not need.

So the next steps are pages that follow the flow more closely, subscribers spread more evenly over the relays, and an earlier repeat of a small queued request.
Those steps are in [steady-flow.md](steady-flow.md).
