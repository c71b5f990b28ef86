#!/usr/bin/python3
"""A valid branch with more work must be taken, however deep it forks (C1).

A pool runs `submit` with the 521 small blocks of a branch that forks 520 below the tip, in
order. With `--bridge`, a node that has a branch of 221 blocks of 1.5 MB, forking 220 deep,
connects to a bridge. With `--control` the depths are 500 and 160. With `--deeper` the blocks
are small and the depth is 2,100, more than a node lists at once, and there is no pool key. With
`--deepest` it is 9,000, more than a bridge queues, or 7,900 with `--control`. That takes
minutes, and is run by hand.
"""
# Variant: --bridge
# Variant: --deeper
# Variant: --deeper --bridge
import os
import sys
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, output, run, start, until, verdict
from kit.meters import Follower, coinbase_block, submit_all
from kit.peer_node import PeerNode
from kit.sessions import NEVER, pool_key, start_network
from kit.wire import u64

BRIDGE, DEEPER = "--bridge" in sys.argv, "--deeper" in sys.argv
DEEPEST = "--deepest" in sys.argv
KEY = [] if DEEPER else ["--key", pool_key(0)]
depth = 2100 if DEEPER else (160 if CONTROL else 220) if BRIDGE else (500 if CONTROL else 520)
if DEEPEST:
    depth = 7900 if CONTROL else 9000
start_network(chain_lines="max_block_weight = 0")
made = chain.empty_chain(depth + 10)
submit_all(made, *(["--timeout", 120] if DEEPEST else []))
watcher, branch = Follower(), [made[9]]
assert until(lambda: watcher.seen, 90 if DEEPEST else 8)
for _ in range(depth + 1):
    branch.append(
        coinbase_block(
            branch[-1],
            u64(0) + chain.sized(b"\x6a" + os.urandom(1_500_000 if BRIDGE and not DEEPER else 10)),
            1,
            tag=7,
        )
    )
if BRIDGE:
    node = PeerNode(follows=False)
    for block in made[:9] + branch:
        node.take(block.raw)
    start("bridge", "tessera-client", "bridge", "--roster", ROSTER, "--listen", 8403, *KEY)
    assert until(lambda: "fresh" in output("bridge"), 90 if DEEPEST else 10)
    since = time.monotonic()
    node.connect()
    took = watcher.wait(branch[-1], since, 100)
    verdict(took < 40, f"a client had the better tip after {took:.1f} s (inf: not in 100 s)")
files = [DIR / f"side-{i}" for i in range(depth + 1)]
for file, block in zip(files, branch[1:]):
    file.write_bytes(block.raw)
since = time.monotonic()
done = run("tessera-client", "submit", "--roster", ROSTER, *KEY, "--timeout", 30, *files)
ran = time.monotonic() - since
took = watcher.wait(branch[-1], since, 10)
verdict(
    done.returncode == 0 and took != NEVER,
    (
        f"submit: exit {done.returncode} after {ran:.1f} s, {done.stdout.count(': saved')} of"
        f" {depth + 1} saved; a client had the better tip after {took:.1f} s (inf: never)."
        f" {done.stderr.splitlines()[:1]}"
    ),
)
