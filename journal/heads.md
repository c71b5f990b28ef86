# Heads that combine, and what coding costs

## The problem

A client takes a head's stripes from parents that different relays feed, so all relays must code the same bytes. They differ on what was
news to them. With each relay's own choice, `whole-network` at a twentieth gave one block heads of 1,206,353 and 1,207,578 bytes.

## Two designs

- **A named split.** The head is the sketch and the transactions that the miner names.
- **Parity over the body,** as in FIBRE. The head is the sketch and a fixed number of repair symbols. Nobody need agree on anything, and the
  symbols also restore the public transactions that one client happens to lack. The code is [heads.patch](heads.patch).

`world-attack` at an eighth, with no flood, five blocks, in virtual time; one run each. Every promise held. The times are of the four blocks under the hijack.

| Head | Seed | Time-to-all, ms | Home nodes' p99, mean | KB from neighbours | Sends |
|---|---|---|---|---|---|
| **Split** | 4 | 1,054, 1,146, 1,123, 1,099 | 550 | 290 | 205 |
| Parity, 28 symbols a group (15% of the body) | 4 | 1,310, 1,156, 1,079, 1,126 | 644 | 513 | 225 |
| Parity, 56 (31%) | 4 | 1,493, 1,186, 1,148, 1,167 | 699 | 712 | 237 |
| **Split** | 5 | 1,457, 759, 681, 744 | 442 | 286 | 219 |
| Parity, 56 | 5 | 1,223, 959, 788, 837 | 567 | 707 | 247 |

Pool delay differed by 5 ms at most. The split beat 56 symbols in seven blocks of eight, with two fifths of the volunteers' bytes, and was kept. Parity won the
worst block of seed 5. Its weakness is arithmetic: a transaction of 370 bytes spoils a piece of 1,180, so lacking 6% takes parity for a quarter of the body. With a
quarter of the block private, most pieces are spoilt.

## How the split travels

| Tried | Result |
|---|---|
| The entry relay chooses, and tells its peers | Not enough, since a pool gives its block to several relays at once |
| A message type of its own | Replaced before it was measured. The gate passes only uploads and offers from a pool that hears nothing. |
| **A further part of the upload,** held by the prepared block | Pushes, replies, deposits, carriers and the mesh all send it through one line of `Transmission`. |

A bit for each transaction takes 500 bytes for 1.5 MB. It is not in the manifest, where that of a 4 MB block would not fit. So a server can pass on a head only if it has
taken one. Blocks of up to 128 KB send none, since their head is one stripe.

A miner or a carrier that names several splits costs time. So does a pool that has sent under half of its block ahead and gives it to several relays, since it names none.

## Cost

Real processor time for 1.5 MB, by `bench/costs`, twice, on a busy machine. SHA-256 alone takes 0.58 ns a byte.

| Step | ns a byte | Its hashing alone |
|---|---|---|
| A relay codes both objects: 2.7 and 2.9 ms, on a worker while the block is validated | 1.78, 1.95 | 1.18 |
| A client takes a stripe, restores a lost piece, checks it and makes its repair symbols | 0.84, 0.86 | 0.58 |
| It restores the body from eight parity stripes | 0.10 | |

Repair symbols are made anew because the digest does not cover them, and a wrong one would be blamed on whoever passed it on. A run in virtual time charges the first
figures. It does not charge for a block that is coded only when it is accepted, and charges a server for *k* stripes of a body however many it codes.
