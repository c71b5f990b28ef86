#!/usr/bin/python3
"""A hidden address that a block has left from is still told of as exposed after a restart.

--control lets the block leave from the public address, and then nothing may be told.
"""
import signal

from kit import chain
from kit.bridges import call, start_bridge, stop
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays

relays()
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, "--state", DIR / "state"
flags += "--bind", "127.0.0.2", "--hidden-bind", "127.0.0.3"
if not CONTROL:
    cut("127.0.0.2", RELAYS)
first = start_bridge(*flags, label="first")
(block,) = chain.empty_chain(1)
call(8404, "submitblock", block.raw.hex())
assert until(lambda: "is saved" in output("first"), 15), output("first")
stop(first, signal.SIGTERM)
start_bridge(*flags, label="second")
told = until(lambda: "trouble (exposed)" in output("second"), 10)
verdict(told != CONTROL, f"the exposure is told after the restart: {told}")
