# relay-7: a better branch over 512 blocks or 256 MB deep was not delivered

**Found by** a model tester.

**How it showed.** `submit` with 521 blocks that fork 520 deep saved none. A bridge took 68.5 s for 221 blocks
of 1.5 MB.

**Cause.** A relay defers a deep fork until its headers show more work. Headers travelled only in offers, and
a deferred block kept its place among the 512 blocks or 256 MB that a submitter has under way.

**Fix.** A submission can carry the headers of its whole branch. When a relay defers it as a deep fork, the
client sends them in `BranchPage`s, eight for each round trip, clocked by the relay's answers
(`submit/branches.h`). The bridge goes on listing its node's headers while they show less work than the
relays' tip. In one run each, the 521 blocks took 1.9 s, the bridge's 221 took 7.1 s, and 2,101 small ones 6.9
s by `submit` and 9.2 s by the bridge.

At first the bridge listed only the 8,000 headers that its queue of blocks holds, and a fork 9,000 deep had not arrived after
100 s. It now reads the branch apart from that queue, before it submits the first block (`bridge/branch_scout.h`).
That fork then took 26 s on a busy machine.

Neighbours took no pages at first. A server now defers a deep fork as a relay does, keeps up to 20,160 headers of it, and shows them on with the blocks that
it carries once they have more work than its tip. The 521 blocks then took 25 s through one server and 39 s through two, as receipts are rationed.

**Cost.** Two new message types; relays of earlier releases ignore them, and behave as before. Up to 16 MB of headers for each
node of a bridge.

**Tests.** `Cases.deep_fork_not_delivered`, also `--bridge`, `--deeper` and `--deepest`, which was expected to fail before, and is run by hand.
`Cases.fork_through_neighbour --deep`, which fails without the pages.
`PeerTest.TheFirstBlockOfADeepForkGoesWithTheHeadersThatOvertake`.
