# client-108: a client was `stale` for no reason after a relay fell silent, and in a reorganisation

**Found by** the soak.

**How it showed.** For 12 s after any relay fell silent, a new block made a client `stale` until its body came. So did a deep reorganisation.

**Cause.** A block might be as old as a silent relay's last answer, and no other relay's word could show that it was new. And a fork below a client's start lowered that start, which reset the work up to which it lacked nothing.
That gives the same sign as the soak's seed 4219, which was not run again.

**Fix.** A relay dates its tip from when it first saw a peer with it, and the client takes a block for no older than that and 1 s. The tip's own chain stays whole when another branch comes to owe more. The soak's checker no longer excuses the first.

**Tests.** `Staleness.ARelayThatHasJustFallenSilentMakesNoNewBlockOld` and `Staleness.AReorganisationFromBelowAClientsStartIsNoReasonForIt`.
