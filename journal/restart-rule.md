# The restart rule and its rival

## The problem

A relay that loses its disk must not announce less work than before. There are two ways to remember.

- **Witnesses** (built). Peers and clients show the relay its old announcements. With a disk that it
  distrusts, it waits for every peer.
- **A floor beside the key** (the rival). The highest announced work is kept on the volume of the
  signing key. If that volume is lost the key is too, and the relay comes back under a new one. It
  never waits for a dead peer, but the volume must never be rolled back.

## The comparison

The rival was not built. It was imitated in a scratch copy, with two changes. After each disk fault
the simulator wrote the relay's last state record back, as if it had lived elsewhere. And
`Floor::witness` ignored every announcement. In a second variant an old disk rolled the record back
too, as restoring a machine's image does. Both kept the 1.7 s of listening, so that only the memory
differs. Each ran seeds 0 to 4,999 once: 2,414 disk faults, 811 of them rollbacks.

| | Announced less than before | Starts on a harmed disk that advertise within 3 s |
|---|---|---|
| Witnesses | 29, each with no witness in reach | 1,263 of 2,222 (57%) |
| Rival, its volume safe | 0 | 1,362 of 2,222 (61%) |
| Rival, its volume rolled back with the disk | 64, of which 37 had a witness in reach | 1,387 of 2,220 (62%) |

The draws aim at this corner, and often cut off every witness on purpose. The counts compare the
designs; they are not rates to expect. Many starts are late in all three, since the draws also keep
peers or the lost block out of reach. Losing the key's volume, and the roster change that follows,
was not simulated.

## The choice

If its assumption holds, the rival is better on both counts. If an operator restores a whole image,
it announces less about twice as often, and never finds out. Witnesses need no second volume and no
new key after a lost machine, and cost 4 points of prompt restarts here. They stay.

The two do not exclude each other. A copy of the floor beside the key, used as one more witness,
removes those cases in which the key's volume survives. It has since been built: see
`bugs/store-8-lost-disk-announces-less.md`.

Without the listening period, the distrust of an empty disk or the witnesses, the simulator reports
P4 (`scripts/mutation-check P4-listen P4-distrust P4-witness`).
