#!/usr/bin/python3
"""With --state, --on-header never gets a block with less work than before a restart.

The relays announce block 4, but the line drops large datagrams, so its body does not come. Then
they are out of reach, and the bridge is restarted cleanly. --control: the body came.
"""
import signal
import time

from kit.bridges import save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, sh, until, verdict
from kit.neighbours import RELAYS, cut, padded, relays
from kit.pools import MiningNode

OWN = "127.9.0.2"
relays()
own, runs, blocks = MiningNode(9000), DIR / "runs", empty_chain(3)
runs.touch()
hook = "--on-header", f"echo $TESSERA_HEIGHT >>{runs}"
flags = "--state", DIR / "state", "--bind", OWN, "--rpc", 8404, *hook, *own.flags
bridge = start_bridge(*flags)
assert save(blocks).returncode == 0 and until(lambda: len(own.chain) == 4, 10)
if not CONTROL:
    sh(f"nft add rule ip t in ip daddr {OWN} udp length gt 1000 drop")
assert save([padded(blocks[-1], 200_000)]).returncode == 0
assert until(lambda: "4" in runs.read_text(), 10)
time.sleep(1)
stop(bridge, signal.SIGTERM)
cut(OWN, RELAYS)
start_bridge(*flags, fresh=False)
time.sleep(14)
heights = list(map(int, runs.read_text().split()))
verdict(heights == sorted(heights), f"--on-header ran for the heights {heights}")
