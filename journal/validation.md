# Making parsing and validation fast

## Parsing

Each hop parses a block once before it may forward it; the aim was 3 ms for 1.5 MB. One thread took 4.4 ms (median of 48 blocks). The work is SHA-256 over the block twice, with and without witnesses, and two merkle trees.

The txid tree and the witness tree do not depend on each other, so a block of 200 KB or more hashes one of them on a second thread: 2.6 ms (median of 24). A mainnet block of 1.38 MB went from 2.7 to 1.9 ms. A thread pool could split the work further, but would put a pool into every program that links the client library.

Most hashes in a block are of 32 or 64 bytes. For 64 bytes, OpenSSL's EVP interface with a reused context takes 166–169 ns, and its deprecated plain context 106–116 ns (three runs of a million). The plain one is used, in one file.

On mainnet block 702,861 the parser gives the published hash, 2,500 transactions (2,065 with a witness), 6,518 inputs, 6,015 outputs and weight 3,993,054, and both commitments match. Its three mutants (altered witness, stripped witness, repeated transactions) are refused. The block is not part of the project.

## Signatures

An outpoint fixes its coin's owner and value, so a transaction's signatures are right or wrong whatever the branch. The cache is therefore a set of wtxids, with one lookup a transaction instead of one an input. The check of the key's hash sits behind the cache too.

Prechecks use the same threads as blocks. A precheck that paused inside a job would keep its thread from the block, so jobs look at a flag before each signature, give up, and are done again later.

The first version used oneTBB: 88 ms for an unseen block on four cores (median of 12). Debian's TBB is not built for ThreadSanitizer, which printed 463 reports on one test run, enough to hide any real race. A loop over an atomic counter on Asio's thread pool replaced it. ThreadSanitizer is now silent on the same tests. Medians were 81–122 ms on a much busier machine, so the two are not known to differ in speed.

## The miner

Each block spends the oldest coins of a queue and adds about as many, so one prefix of 10 blocks funds any number of 1.5 MB blocks. A txid does not cover witnesses, so a block is planned in order and then signed in parallel.

4,000 P2WPKH transactions with 7,000 inputs and as many outputs come to only 1.31 MB. More outputs would make the coin set grow without end, so the rest is data outputs, which stand in for longer scripts. Twelve blocks in a row had 3,628–4,263 transactions and 6,954–7,189 inputs.

Two mistakes:

- The `sequence-locked` flaw first used a time lock of a year. The simulator found that this block is valid when the coin is from height 1 and the chain starts over a year after its genesis. It now waits one block for a coin of its own block.
- Gathering the wallet walked through every ancestor, empty ones included. A benchmark with a million empty blocks was stopped after ten minutes. Each block now points to the last one that added coins.
