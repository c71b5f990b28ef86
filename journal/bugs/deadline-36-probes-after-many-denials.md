# deadline-36: a block that had long been denied came two pieces at a time

**Found by** seed 760 of the simulator, when renewals moved onto polls. Rank 3.

**How it showed.** A relay had a block's description for 6 s while nobody had its bytes. Once a peer had them, it took 2.7 s to fetch 20 KB, and missed P1.

**Cause.** A download whose description has been denied asks in probes of two pieces while its count of futile requests is over one. Each new piece took only one off that count,
so it needed a round trip for every two denials.

**Fix.** Each new piece halves the count. A falsely long body, of which only the start can be had, still goes back to probes with its next two denials.

**Test.** That seed, in `Seeds.KeepEveryPromise`.
