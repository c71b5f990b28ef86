#!/usr/bin/python3
"""A hidden address is still told of as exposed after a kill that follows its block at once.

The bridge's syncs take 3 s meanwhile.
"""
from kit import chain
from kit.bridges import call, relay_height, start_bridge
from kit.disks import SLOW, slow_syncs
from kit.harness import DIR, ROSTER, output, start, until, verdict
from kit.neighbours import RELAYS, cut, relays

relays()
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--state", DIR / "state"
addresses = "--bind", "127.0.0.2", "--hidden-bind", "127.0.0.3"
cut("127.0.0.2", RELAYS)
words = "tessera-client", "bridge", "--roster", ROSTER
first = start("first", *words, *flags, *addresses, env=slow_syncs(3))
assert until(lambda: "route: hidden" in output("first"), 20), output("first")
SLOW.touch()
call(8404, "submitblock", chain.empty_chain(1)[0].raw.hex())
assert until(lambda: relay_height(0) == 1, 15), output("first")
first.kill()
first.wait()
start_bridge(*flags, *addresses, label="second")
told = until(lambda: "trouble (exposed)" in output("second"), 10)
verdict(told, f"the exposure is told after the restart: {told}")
