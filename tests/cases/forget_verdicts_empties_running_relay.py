#!/usr/bin/python3
"""`forget-verdicts` must refuse a relay that runs, and `saved` must mean two disks (P3). It is run
by a slip against a running relay, from a second container on the same folders. Every block that is
saved before or after must then be in a file of both relays.

With --control it is run beside the relay.
"""
import subprocess

from kit import chain
from kit.core_rpc import CoreRpc
from kit.harness import BIN, CONTROL, init, ready, relay, settings, verdict
from kit.operators import headline, said, save, send
from kit.stores import logs

init()
nodes = [CoreRpc(9000 + i).validates_for(i) for i in (0, 1)]
relay(0)
relay(1)
assert ready(20)
blocks = chain.empty_chain(6)
save(blocks[:3])

container = [] if CONTROL else ["unshare", "--pid", "--fork", "--mount-proc"]
words = [*container, BIN / "tessera-relay", "forget-verdicts", "--yes", "--config", settings(0)]
result = subprocess.run(words, capture_output=True, text=True)
saved = blocks if send(blocks[3:]).returncode == 0 else blocks[:3]
stored = b"".join(log.read_bytes() for log in logs(0))
lacking = [block.height for block in saved if block.raw not in stored]
verdict(
    result.returncode == 2 and not lacking,
    f"{said(result)} {len(saved)} blocks are saved, and relay 0 has no file with {lacking}."
    f" It says: {headline(0)}",
)
