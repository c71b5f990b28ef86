# Making parsing and validation fast

## Parsing

Each hop parses a block once before it may forward it; the aim was 3 ms for 1.5 MB. One thread took 4.4 ms (median of 48 blocks). The work is SHA-256 over the block twice, with and without witnesses, and two merkle trees.

The txid tree and the witness tree do not depend on each other, so a block with 200 KB or more to hash does one of them on a second thread: 2.6 ms (median of 24). A mainnet block of 1.38 MB went from 2.7 to 1.9 ms. A thread pool could split the work further, but would put a pool into every program that links the client library.

Most hashes in a block are of 32 or 64 bytes. For 64 bytes, OpenSSL's EVP interface with a reused context takes 166–169 ns, and its deprecated plain context 106–116 ns (three runs of a million). The plain one is used, in one file.

On mainnet block 702,861 the parser gives the published hash, 2,500 transactions (2,065 with a witness), 6,518 inputs, 6,015 outputs and weight 3,993,054, and both commitments match. Its three mutants (altered witness, stripped witness, repeated transactions) are refused. The block is not part of the project.

## Signatures

An outpoint fixes its coin's owner and value, so a transaction's signatures are right or wrong whatever the branch. The cache is therefore a set of wtxids, with one lookup a transaction instead of one an input. The check of the key's hash sits behind the cache too.

Prechecks look at a flag before each signature, give up when a block is being accepted, and are done again later. At first they shared the block's threads. They now have threads of their own at a lower priority, because they also run while datagrams arrive.

The first version used oneTBB: 88 ms for an unseen block on four cores (median of 12). Debian's TBB is not built for ThreadSanitizer, which printed 463 reports on one test run, enough to hide any real race. A loop over an atomic counter on Asio's thread pool replaced it. ThreadSanitizer is now silent on the same tests. Medians were 81–122 ms on a much busier machine, so the two are not known to differ in speed.

## Checking before the last byte

With [the library as the only judge](signature-lanes.md), an unseen block costs 0.35 to 0.45 s of CPU, and the only gain left is to start sooner. The cache of right wtxids makes that safe: whatever bytes are checked early, the verdict on the block is the same.

Which transactions have arrived? Options, by reasoning:

- Parsing the body from its start stops at the first lost datagram. With 1,250 datagrams and 0.2% loss that is usually in the first half.
- The sketch has every transaction's place, but a relay with an empty mempool does not fetch it.
- Every valid spend has a witness, so it starts with a version and the bytes `00 01`. Searching for that works on any piece, needs no state, and a wrong guess costs one signature. This is what is built. A false transaction spliced across a gap was seen to swallow up to nine true ones, which are then checked with the block.

Only pools and peers get this service. They can already have any transaction checked by sending it ahead, so it opens nothing new, whereas a node could attach endless garbage to one true header.

In `herd-wan.toml` the relay that a block enters by now holds it 15 to 60 ms after the last byte (five blocks, one run). Its peers get the whole block in one burst and gain little: they took 55 to 232 ms, as seven of them share the lab's cores. Passing pieces on before the body is checked was considered and not built: the pool's upload is itself mostly one burst, so it would gain only that burst's length.

A replay uses the same call for the next block while the present one is looked up and synced. On 32 threads, 50 blocks took 23 ms each with it and 28 ms without (one run each).

Two things misled:

- With the pool and the relay on the same four cores, "last byte to announcement" fell as low as 14 ms, but only because the upload now took up to 300 ms instead of 13. A profile showed the pool idle for most of that, so the link's measured rate had presumably dropped after a delay. Neither a lower priority nor a spare core cured it. The benchmark now confines only the relay, and also prints the time from the first byte.
- The replay was thought to be bound by syncs or by fetching. A profile put four fifths of the slow paths' CPU in libsecp256k1, and the lab allowed a relay only 8 threads. Most of the gain from 62 ms a block is from letting it use every core, as a deployed relay always did.

Every core for every relay made `herd-wan.toml` slower, where eight relays share the host: the worst blocks of two seeds took 2,916 and 2,851 ms, against 2,848 and 2,759 with four threads each. Pool delay, noted for the second seed, was 28 ms shorter on average. So the lab lifts its limit only in scenarios that kill relays.

## The miner

Each block spends the oldest coins of a queue and adds about as many, so one prefix of 10 blocks funds any number of 1.5 MB blocks. A txid does not cover witnesses, so a block is planned in order and then signed in parallel.

4,000 P2WPKH transactions with 7,000 inputs and as many outputs come to only 1.31 MB. More outputs would make the coin set grow without end, so the rest is data outputs, which stand in for longer scripts. Twelve blocks in a row had 3,628–4,263 transactions and 6,954–7,189 inputs.

Two mistakes:

- The `sequence-locked` flaw first used a time lock of a year. The simulator found that this block is valid when the coin is from height 1 and the chain starts over a year after its genesis. It now waits one block for a coin of its own block.
- Gathering the wallet walked through every ancestor, empty ones included. A benchmark with a million empty blocks was stopped after ten minutes. Each block now points to the last one that added coins.
