#!/usr/bin/python3
"""A client with a chain of neighbours gets every block (C4, K26), and is `fresh` (K4). Nobody lies
here.

The relays ask validators. The ledger activates BIP 141 at height 6, before the roster's
`witness_time` (which is left open): blocks 1 to 5 have a commitment and no witnesses, later ones
have both. A cut-off `follow` is at height 5, and loses its one neighbour while 6 and 7 come.

--restart: it is stopped at height 3 instead, and comes back at 7. --far: its neighbour is cut off
too, and has one of its own. --control: all blocks have witnesses. --unanswered: no question
about a body's size gets through, as with a server of an earlier release.
"""
# Variant: --restart --control --unanswered
# Variant: --restart --far
import sys
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    NEVER,
    events,
    init,
    ready,
    relay,
    sh,
    sha2,
    state,
    until,
    verdict,
)
from kit.meters import coinbase_block, submit_all
from kit.mock_node import MockNode
from kit.neighbours import RELAYS, cut, stop, tip_of, uncut
from kit.wire import follow

RESTART = "--restart" in sys.argv


def committed(parent, witnesses):
    commitment = b"\x6a\x24\xaa\x21\xa9\xed" + sha2(bytes(64))
    block = coinbase_block(
        parent, chain.u64(0) + chain.sized(b"\x51") + chain.u64(0) + chain.sized(commitment), 2
    )
    tx = block.raw[81:]
    if witnesses:
        block.raw = block.raw[:81] + tx[:4] + b"\0\1" + tx[4:-4] + b"\1\x20" + bytes(32) + tx[-4:]
    return block


class Validator(MockNode):
    bodies = {}

    def answer(self, method, params):
        if method == "getblock":
            return self.bodies[params[0]], None
        if method == "submitblock":
            self.bodies[sha2(bytes.fromhex(params[0][:160]))[::-1].hex()] = params[0]
        return super().answer(method, params)


init(witness_time=NEVER)
Validator(0)
Validator(1)
relay(0)
relay(1)
assert ready(20)
made = [chain.GENESIS]


def mine(count):
    for _ in range(count):
        made.append(committed(made[-1], CONTROL or len(made) > 5))
        submit_all(made[-1:])
        time.sleep(0.4)


mine(1)
guide = []
if "--far" in sys.argv:
    follow("guide", "--bind", "127.0.3.1", "--serve", "127.0.3.1:8405")
    cut("127.0.1.1", RELAYS)
    guide = ["--neighbour", "127.0.3.1:8405"]
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405", *guide)
assert until(lambda: state("server") == "fresh", 8)
cut("127.0.2.1", RELAYS)
if "--unanswered" in sys.argv:
    sh("nft add rule ip t in meta l4proto udp @th,72,8 0x78 drop")
flags = (
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
    "--state",
    DIR / "state",
    "--blocks",
    DIR / "blocks",
)
client = follow("client", *flags)
assert until(lambda: state("client") == "fresh", 8)
mine(2 if RESTART else 4)
assert until(lambda: tip_of("client") == made[-1].hash, 5)
time.sleep(1.5)
if RESTART:
    stop(client)
    mine(4)
    follow("client", *flags)
else:
    cut("127.0.2.1", "127.0.1.1")
    mine(2)
    time.sleep(1)
    uncut("127.0.2.1", "127.0.1.1")
for _ in range(5):
    time.sleep(5)
    mine(1)
time.sleep(5)
lacking = [b.height for b in made[1:] if not (DIR / f"blocks/{b.hash}.raw").exists()]
verdict(
    not lacking and state("client") == "fresh",
    (
        f"30 s and five blocks later it lacks {lacking}; gaps {events('client', 'gap')}; last"
        f" status {events('client', 'status')[-1]}"
    ),
)
