# deadline-1: a crowd makes admitted nodes late

**Found by** full-size runs of `scenarios/flood/`, repeated by a model tester. Rank 2. **Open.**

**How it shows.** Beside 15,000 or 30,000 newcomers, admitted nodes wait up to 12.2 s for a block, nearly all
of them nodes that reach one relay. [The order of service](../order-of-service.md) has the runs.

**Tried.** The simulator got `--newcomers`, so the miss now shows on one core in seconds:
`tessera-sim --crowd herd --clients 140 --captive 0.1 --block-time 2.3 --load 0.46 --newcomers 300`
gives a reach of 93.8% and 6.6 s. With `--block-bytes 1500000` it held, at 4.2 s. So cores are not the only cause.

**Cause.** Not traced. The guess is still that bytes sent twice put an honest node in debt.

**Test.** `Crowds.NewcomersMakeNoAdmittedNodeLate`, expected to fail.
