# hidden-21: equal uptimes tied a hidden address to its pool

**Found by** a model tester, by reading.

**How it showed.** Each report had the client's uptime in the clear, and a hidden address starts within 2 s of its pool. So whoever read one report
of each, even months later, could pick that address out of thousands. A hijacker, a guide and a relay's operator all can read them. In the test the two differed by 0.7 s.

**Cause.** The tag was masked, and the uptime was taken to be harmless.

**Fix.** Relays need the uptime to order reports, and to leave out the blocks from before the start. So 16 s after a client is first `fresh`, when it
reports none of those any more, its uptime leaps ahead by a secret time of up to 3.4 years. Every client does so, or the leap would mark the hidden ones.

**Rejected.** A random uptime from the start: relays would have to count from when they first heard the client, and they forget one that was cut off alone.
A clock that runs at a secret rate: two reports give the rate away.

**What remains.** Whoever watches both addresses as they start or stop sees them do so together. A relay does, and its file `overview` has when it first heard each client. No command or metric shows that.

**Test.** `Hidden.ItsReportsDoNotShowThatItStartedWithThePool`.
