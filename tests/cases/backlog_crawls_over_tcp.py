#!/usr/bin/python3
"""A run of blocks goes up through a volunteer's TCP port about as fast as by its UDP port:
in about 3 s, on a line with no loss and no limit. The limit of 7 s leaves room for a busy machine.

`submit` has 21 blocks of 100 KB that extend the tip, 2.1 MB in all. The relays validate by
themselves. With --control it names the same volunteer's UDP port.
"""
import time

from kit import tcp
from kit.bridges import save
from kit.followers import padded_chain
from kit.harness import CONTROL, DIR, ROSTER, init, other_host, ready, relay, start, verdict

init()
relay(0)
relay(1)
assert ready()
blocks = padded_chain(22, 100_000)
assert save(blocks[:1]).returncode == 0
tcp.volunteer("volunteer", "10.20.0.1")
files = [DIR / f"{block.height}.raw" for block in blocks[1:]]
for file, block in zip(files, blocks[1:]):
    file.write_bytes(block.raw)

# The relays listen on this host's loopback, so the other host does not reach them.
there = other_host()
way = "10.20.0.1:8405" if CONTROL else f"tcp://10.20.0.1:{tcp.PORT}"
flags = "--roster", ROSTER, "--neighbour", way, "--timeout", 30
began = time.monotonic()
code = start("submit", "tessera-client", "submit", *flags, *files, before=there).wait(50)
took = time.monotonic() - began
verdict(code == 0 and took < 7, f"submit ended with {code} after {took:.1f} s")
