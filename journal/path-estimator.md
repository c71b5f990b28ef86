# One estimator for a path

The estimator remains, but the download around it has since been replaced by [standing requests](standing-requests.md).

**Problem.** A download kept five counters for each source, and the link a "slack" for all of them. Each
had been added for one simulator seed, and none knew of the others. Neighbours would have needed a
third set, and they differ from relays in just these ways: they are slower, busier and hold only part
of a block.

**Chosen.** One `PathEstimator` for each path, after RFC 9002, section 5. Polls, requests and uploads all
feed it, and every timeout and choice of source reads it. Three changes from the RFC were needed:

- A relay reports how long a request has queued. That part of a sample is taken out, as QUIC does with
  the delay of an acknowledgement. Otherwise one herd would teach every client a round trip of 600 ms.
- The least round trip creeps up again, since a session lasts for years and routes change.
- The first sample sets a variance of 1/32 of it, and not 1/2. A client's first use of a path is often a
  block that it needs now, and the RFC's first timeout would be three round trips.

Whether a source *lies* stayed out of it. That is a fact about one block's bytes, and mixing the two had
let a liar look merely slow.

**What it did not gain.** The code did not shrink. The download, link and source files had 1,031 lines and 35
named constants before, and 1,291 and 36 after, counting the estimator and the fetching by segments that
came in the same commit. Herds and rival blocks have since brought that to 1,390 and 41. The gain is that
the state of a path is in one place with its own tests.

A neighbour's margin has 50 ms of leeway, since it runs beside a node that is busiest just when a block
comes. That is reasoning; its gain was not measured by itself.
