# The record of 0.6.0

A model tester that wrote none of the programs checks them with [the soak](../tests/soak/README.md), as [for 0.5.0](record-0.5.0.md).
The seeds were fixed before the runs: `tests/soak/all` from 6001 on the frozen code, and from 6021 after the last fixes, with 8be38202 as the older release.
