# The record of 0.5.0

A model tester that wrote none of the programs makes this record with [the soak](../tests/soak/README.md), after the last change to them.

The seeds are fixed beforehand: `tests/soak/all` from 4201 and from 4211, with the programs of 6f7cb8e as the older release. None will be set aside.
