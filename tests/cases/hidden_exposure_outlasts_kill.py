#!/usr/bin/python3
"""A hidden address is still told of as exposed after a kill that follows its block at once.

The bridge's syncs take 30 s meanwhile, and it has a side block's header to store.
"""
import time
from contextlib import suppress

from kit import chain
from kit.bridges import call, relay_height, save, start_bridge
from kit.disks import SLOW, slow_syncs
from kit.harness import DIR, ROSTER, output, start, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.pools import thread


def submit(block):
    with suppress(OSError):  # The kill may come before the answer.
        call(8404, "submitblock", block.raw.hex())


relays()
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--state", DIR / "state"
addresses = "--bind", "127.0.0.2", "--hidden-bind", "127.0.0.3"
cut("127.0.0.2", RELAYS)
words = "tessera-client", "bridge", "--roster", ROSTER
first = start("first", *words, *flags, *addresses, env=slow_syncs(30))
assert until(lambda: "route: hidden" in output("first"), 20), output("first")
others, own = chain.empty_chain(2)
assert save([others]).returncode == 0
assert until(lambda: "at height 1" in output("first"), 10), output("first")
time.sleep(2)
SLOW.touch()
assert save(chain.empty_chain(1, tag=7)).returncode == 0
time.sleep(2)
thread(submit, own)
assert until(lambda: relay_height(0) == 2, 15), output("first")
first.kill()
first.wait()
start_bridge(*flags, *addresses, label="second")
told = until(lambda: "trouble (exposed)" in output("second"), 10)
verdict(told, f"the exposure is told after the restart: {told}")
