#!/usr/bin/python3
"""The safe height stays at the fork of a rival that is one block behind, and the stream, the
status, the metrics and the hook all say so. That lasts through a restart with no relay in reach,
and ends once the rival is left behind. An ordinary race holds nothing. The bridge's disk is full.
"""
# Variant: COMMAND=bridge
import json
import os

from kit import chain
from kit.api import PORT, Reader, get
from kit.disks import fill, small_disk
from kit.harness import DIR, ROSTER, start, until, verdict
from kit.neighbours import RELAYS, cut, heal, relays
from kit.operators import save

COMMAND, STATE, HOOKS = os.environ.get("COMMAND", "follow"), DIR / "state", DIR / "hooks"
HELD = {
    "safe_height": 103,
    "hold": "rival",
    "rival": {"fork_height": 103, "length": 5, "behind": 1},
}


def client():
    flags = "--state", STATE, "--api", PORT, "--metrics", 8407, "--bind", "127.1.0.1"
    hook = f'echo "$TESSERA_HOLD@$TESSERA_SAFE_HEIGHT" >> {HOOKS}'
    return start("client", "tessera-client", COMMAND, "--roster", ROSTER, *flags, "--on-risk", hook)


def shows(**due):
    def is_due():
        return any(due.items() <= line.items() for line in reader.of("risk")[-1:])

    assert until(is_due, 20), (due, reader.of("risk"))


small_disk(STATE, 1)
relays()
save(old := chain.empty_chain(101))
running, reader = client(), Reader(old[-1].hash)
shows(safe_height=101)
winners = chain.empty_chain(2, old[-1])
for blocks in [chain.mine(old[-1], tag=1)], winners:
    save(blocks)
    shows(safe_height=blocks[-1].height)
assert not HOOKS.exists() and not any(line["hold"] for line in reader.of("risk")), reader.lines

save(best := chain.empty_chain(6, winners[-1]))
shows(safe_height=109)
if COMMAND == "bridge":
    fill(STATE)
save(chain.empty_chain(5, winners[-1], tag=2))
shows(**HELD)
assert HELD.items() <= json.loads(get("/status")[1]).items()
metrics = get("/metrics", port=8407)[1].decode().splitlines()
for line in "safe_height 103", 'hold{reason="rival"} 1', "rival_behind 1", "dark_mining_percent 0":
    assert f"tessera_bridge_{line}" in metrics, line
assert until(lambda: HOOKS.exists() and HOOKS.read_text() == "rival@103\n", 5), HOOKS.read_text()

running.kill()
running.wait()
before = len(reader.of("risk"))
cut("127.1.0.1", RELAYS)
client()
assert until(lambda: len(reader.of("risk")) > before, 20)
shows(hold="rival")
heal()
shows(**HELD, dark_mining_percent=0)
highest = max(line["safe_height"] for line in reader.of("risk")[before:])
save(chain.empty_chain(3, best[-1]))
shows(safe_height=112, hold=None, rival=None)
has_ended = until(lambda: HOOKS.read_text().split()[-1].startswith("@"), 5)
verdict(highest == 103 and has_ended and not reader.faults, (highest, HOOKS.read_text()))
