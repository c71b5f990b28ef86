# deadline-41: newcomers who pose as servers take a relay's port

Rank 2. **Found by** a model tester, who wrote `scenarios/flood/lanes*.toml` from a remark in [lanes](../lanes.md). **Fixed.**

**How it showed.** Each newcomer holds one lane at every relay, says that it is a server, and asks for seven more stripes of each block.
The runs are in virtual time, at a tenth of the size, with seed 5301.

| Time-to-all of each block, s | No crowd | Before | After |
|---|---|---|---|
| `lanes-modest` | 3.0, 3.0, 3.0 | 10.1, 10.1, 5.8 | 3.7, 3.7, 3.9 |
| `lanes` | | 3.7, 10.4, 6.3 | 3.7, 3.8, 4.3 |
| The modest crowd in `world-herd` | 1.05, 0.97, 0.99 | 3.6, 3.3, 3.6 | 1.06, 0.99, 0.99 |
| The other | | 1.6, 4.1, 4.2 | 1.05, 1.10, 0.98 |

**Causes.** Lanes stood outside [the order of service](../order-of-service.md).

| Cause | Fix |
|---|---|
| What a holder asked "as a server" passed every honest lane, and filled the list of pushes, so that honest asks were refused. | Holders go by their place and age first. In a full list the last gives way. |
| Lanes had 85% of the port for 2.5 s and a quarter after that. Each relay gave each holder a whole share. | They go ahead with the bytes of one full table for each block. Beyond that they have a sixteenth while requests wait. |
| Each ask walked all pushes, and a port with no stated rate had a table of 312,000 lanes to walk. Virtual time charges neither. | Pushes are indexed by holder, and a table has 8,192 lanes at most. |

**Not chosen.** Letting juniors' lanes wait for seniors' requests would cost a herd nothing. But with the largest blocks most honest servers are juniors, and their stripes feed everyone.
So a crowd that fills the table still costs a herd without servers 0.7 s.

**Tests.** `VirtualLab.NewcomersWhoPoseAsServersMakeNoAdmittedNodeLate` (its scenario took 4.7 s before, and takes 3.0), and `Pushing.NewcomersWhoPose*`.
