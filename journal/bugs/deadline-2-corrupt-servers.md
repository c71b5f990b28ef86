# deadline-2: corrupt servers make clients late

**Found by** `bench/world/run` with `rogue-corrupt`, repeated by a model tester: 222 clients late, and 7.4 s at worst. Rank 2. **Open** in real time.

**Tried.** The simulator's crowds got `--corrupt`. Where the relays could carry a block alone, three corrupt
servers in ten made nobody late (2.1 s). One cut-off node with 15 corrupt neighbours of 16 had a full block after 3.1 s,
against 1.0 s. The miss needs relays whose ports are too small to make up for the rogues: where they would need 8 s,
the rogues took the last client from 4.15 to 4.87 s, and where 9 s, from 4.85 to 7.09 s.

**Cause.** Wrong bytes counted as a failure of the stripe, like an owner's silence, and a queue or a hold that ran out was enough for the
second. The stripe then went to the relays. In the test's crowd they sent nodes 55 blocks' worth, against 13 with honest servers.

**Mended.** A proven lie counts against the stripe only once the download is as old as two holds. The relays then sent 33 blocks' worth.
The test's late deliveries fell from 178 to 12, and its last client from 6.67 to 5.44 s; two other seeds went from 5.77 and 6.45 s to 4.66 and 5.16 s.
At worst a stripe now waits for three slow rogues, where it waited for two.

**The larger cause** was in the mesh. The pool had given the block to six relays, and each pushed it whole to its peers. A push ended only when its peer
offered the block, and a peer makes no offer to one that has offered first. So those ports sent little else for up to 3 s, though every relay held the block
after 0.75 s. Notices and the owners' stripes waited behind that, which left no time to make up for the rogues.

**Fix.** A push also ends when the peer's heartbeat shows the block. The test's last client went from 5.92 to 2.94 s, and three other seeds take 2.8 to 3.1 s.
It costs nothing. These figures are the simulator's.

**Wrong guess.** That requests which stand at owners fill a client's window. They do, but they stood only because the owners got nothing.

**Test.** `Crowds.CorruptServersMakeNobodyLate`.

**At full size,** in virtual time with lanes, `world-attack` with `real-graph+hidden+no-renting+rogue-corrupt` held every promise with seeds 7421 to 7423.
The worst blocks took 1.92, 2.20 and 2.43 s, so the target of 2 s is missed.

**With lanes, at full size,** every promise held in one run in virtual time: the attack with three servers in ten corrupt, seed 5101, four blocks.
The three under the hijack took 2,070, 2,954 and 1,983 ms, the second with 1 s of waiting at a hidden address. Reach was 99.97%. Each liar in a row still costs a round trip for the sketch.

**In real time,** on 32 idle cores, one run of `world-attack` with three servers in ten corrupt and seed 4 broke P2: 35 deliveries were late, the last at 6.2 s. The swarm lagged by up to 1.6 s.
With honest servers that seed takes 4.4 s, where two others take 2. It was not traced. `FullSize.CorruptServersMakeNobodyLate` runs on request, and is expected to fail.

Two more runs of seed 4 differ widely. On a host that withheld nothing, every promise held at 2.8 s, and virtual time takes 1.8 s. Both have deadline-341's fix, so that alone is not the cause.
After the changes for deadline-1 and deadline-5, the test's run was void, with a wait of 18.7 s; the host withheld at most 20 core-seconds. It was not traced, so those changes are not ruled out.
`world-attack` has [collapsed like that](deadline-1-crowds.md#shedding) on this seed before. With honest servers, the first block of its hijack already keeps 31 of the 32 cores busy.

A liar now [voids only its own bytes](../hedging.md). In virtual time at an eighth, every promise held, and the worst block took 1.3 s. The test in real time has not been run since, so the bug stays open.

At full size in virtual time, seed 9114 [held every promise](../heard-is-not-reached.md), and its worst block took 2.6 s.
