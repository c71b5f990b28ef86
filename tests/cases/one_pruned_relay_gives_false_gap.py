#!/usr/bin/python3
"""`gap` means that no relay has the blocks (K9). Relay 0 keeps 100 blocks, relay 1 keeps all, and
both run throughout. A `follow` that

was away catches up on a line of 20 Mbit/s, which goes down for 12 s. It must get every block.

--pause: the client is stopped for 12 s instead. --shaper: no fault at all; the line is shaped to
8 Mbit/s, with bursts of 64 kB.

--control: relay 0 keeps all too.
"""
# Variant: --pause
# Variant: --shaper
import signal
import sys
import time

from kit.followers import Run, host_on_line, padded_chain, relays_for_other_hosts, untold
from kit.harness import CONTROL, DIR, sh, until, verdict
from kit.meters import submit_all

SHAPER, PAUSE = "--shaper" in sys.argv, "--pause" in sys.argv
OUTAGE = not SHAPER and not PAUSE
relays_for_other_hosts("" if CONTROL else "retain_blocks = 100")
there = host_on_line(0, 8) if SHAPER else host_on_line(0, 20, "3kb")
made = padded_chain(700, 30_000)
submit_all(made[:5])
flags = "--state", DIR / "state", "--blocks", DIR / "blocks"
first = Run(*flags, before=there)
assert until(lambda: first.at(made[4]), 10)
time.sleep(1.5)
first.end()
for at in range(5, 700, 50):
    submit_all(made[at : at + 50])
time.sleep(3)
second = Run(*flags, before=there)
assert until(lambda: len(second.of("block")) > 40, 20)
if PAUSE:
    second.process.send_signal(signal.SIGSTOP)
    time.sleep(12)
    second.process.send_signal(signal.SIGCONT)
if OUTAGE:
    sh(
        "nft 'add table ip cut; add chain ip cut in { type filter hook prerouting priority 0; };"
        " add rule ip cut in iifname v0 drop'"
    )
    time.sleep(12)
    sh("nft delete table ip cut")
assert until(lambda: second.at(made[-1]) and not untold([first, second], made), 80), second.of(
    "status"
)
time.sleep(2)
second.end()
no_file = [b.height for b in made if not (DIR / f"blocks/{b.hash}.raw").exists()]
other = Run("--blocks", DIR / "other")
until(lambda: not untold([other], made), 20)
other.end()
verdict(
    not no_file,
    (
        f"gaps: {[(g['from_height'], g['to_height']) for g in second.of('gap')]};"
        f" {len(no_file)} blocks never came; a new client on a fast line then got"
        f" {len(other.of('block'))} of 700 from the same relays"
    ),
)
