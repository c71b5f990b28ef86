#!/usr/bin/python3
"""A shorter branch with more work ends below --from. `follow --ordered` must disconnect the blocks
that it replaces.

--control: the stream starts below the fork.
"""
from kit import chain
from kit.bridges import save
from kit.harness import CONTROL, DIR, ROSTER, events, init, ready, relay, start, until, verdict


def grow(tip, count, seconds, bits=0x207FFFFF, tag=0):
    def child_of(block):
        time = int.from_bytes(block.raw[68:72], "little") if block.raw else chain.START
        return chain.restamp(chain.mine(block, tag=tag), time + seconds, bits)

    return chain.run_of(count, tip, child_of)


def told(kind):
    return [event["hash"] for event in events("client", kind)]


init()
rules = "[chain]\nretarget_interval = 10\nblock_interval_s = 4"
ROSTER.write_text(ROSTER.read_text().replace("[chain]", rules))
relay(0)
relay(1)
assert ready()
slow = grow(chain.GENESIS, 30, 10)
assert save(slow).returncode == 0
flags = ["--state", DIR / "state", "--ordered", "--from", 5 if CONTROL else 25]
start("client", "tessera-client", "follow", "--roster", ROSTER, *flags)
assert until(lambda: slow[-1].hash in told("connect"), 15)

fast = grow(slow[9], 9, 1, tag=1)
fast += grow(fast[-1], 4, 1, 0x201FFFFF, 1)
assert save(fast).returncode == 0
assert until(lambda: told("tip")[-1] == fast[-1].hash, 10)
owed = [block.hash for block in reversed(slow[10 if CONTROL else 24 :])]
verdict(
    until(lambda: told("disconnect") == owed, 6),
    f"{len(told('disconnect'))} of {len(owed)} replaced blocks were disconnected",
)
