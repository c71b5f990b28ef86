# relay-33: 48 or 64 relays that started together never settled

**Found by** a model tester.

**How it showed.** On seven cores each relay sent about 10,000 mesh packets a second, where 300 to 400 were due, and peers kept losing
each other.

**Cause.** Every relay passed every detour to all its peers, and only a ring of 1,024 marks stopped a repeat. Two more rules fed
the load: each silent peer was asked again every 150 ms, and a stall of 1 s threw all answers away.

**Fix.** A detour has a hop limit and a rate, and goes no further than a relay that hears its target. Peers that have answered are
asked again in turns, and a stall keeps the answers. See [detours](../detours.md).

**Wrong guess.** That the hop limit and the rate would be enough. With only those, 64 relays on seven busy cores began their
resync again and again: 43 times at relay 0.

**On real processes.** On seven otherwise idle cores, one run of that scenario held every promise, and its blocks of 150 KB reached all clients in 0.46 to 0.63 s.
With blocks of 1.5 MB, which each of the 64 relays must validate on those cores, three runs were void, as was one of 6f7cb8e.

**Tests.** `LargestRoster.*`, `MeshDetours.EndThoughNoRelayRemembersThem` and `Restart.AStallTakesNoAnswerBack`, which fail without
the fix; `scenarios/scale/sixty-four-relays.toml`. `MeshDetours.JoinTheEndsOfALine` guards the other side.
