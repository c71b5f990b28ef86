#!/usr/bin/python3
"""`submitblock` says `null` only if two relays hold the block during that submission.

What the relays send to a pool is held up on its way, as by a hijacker. Meanwhile they get a block,
announce it, and are both killed. The pool then submits that block, and the old datagrams arrive.
--control lets the relays live, and the answer must then be a success.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from kit import chain
from kit.bridges import call
from kit.harness import CONTROL, DIR, init, output, ready, relay, start, submit, until, verdict
from kit.held_way import HeldWay
from kit.wire import relay_address, roster_with

init()
addresses = [relay_address(i) for i in range(2)]
relays = [relay(i) for i in range(2)]
assert ready()
way = HeldWay(addresses)
roster = roster_with("held", {i: ("127.0.0.1", 9000 + i) for i in range(2)})
flags = "--key", DIR / "net/pool.key", "--bind", "127.0.0.2", "--hidden-bind", "127.0.0.3"
start("pool", "tessera-client", "bridge", "--roster", roster, "--rpc", 8404, *flags)
assert until(lambda: "fresh" in output("pool"), 10)
time.sleep(4)

way.holding = True
(block,) = chain.empty_chain(1)
assert submit(block.raw).returncode == 0
time.sleep(6)
for process in () if CONTROL else relays:
    os.killpg(process.pid, signal.SIGKILL)
answer = ThreadPoolExecutor().submit(call, 8404, "submitblock", block.raw.hex())
time.sleep(0.5)
way.release()
saved = answer.result() in (None, "duplicate")
verdict(saved == CONTROL, f"submitblock says {answer.result()}: {output('pool')[-300:]}")
