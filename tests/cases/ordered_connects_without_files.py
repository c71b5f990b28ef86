#!/usr/bin/python3
"""A block's file is on disk before its `connect`. A follower that has run with --state alone is
started again with --ordered and --blocks. --control: it had --blocks from the first.
"""
from kit import chain
from kit.bridges import save
from kit.followers import Run, spans
from kit.harness import CONTROL, until, verdict
from kit.neighbours import relays
from kit.ordered import BLOCKS, STATE, ordered

relays()
blocks = chain.empty_chain(45)
assert save(blocks[:20]).returncode == 0
first = Run("--state", STATE, *(["--blocks", BLOCKS] if CONTROL else []))
assert until(lambda: first.at(blocks[19]), 15)
assert save(blocks[20:40]).returncode == 0
assert until(lambda: first.at(blocks[39]), 15)
first.end()

second = ordered()
assert until(lambda: second.at(blocks[39]), 15)
assert save(blocks[40:]).returncode == 0
assert until(lambda: blocks[-1].hash in [line["hash"] for line in second.of("connect")], 15)
connected = [line["height"] for line in second.of("connect")]
verdict(
    not second.fileless, f"connected {spans(connected)}; with no file: {spans(second.fileless)}"
)
