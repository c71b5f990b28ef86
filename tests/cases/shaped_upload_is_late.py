#!/usr/bin/python3
"""A submitter gets its block to a relay in 2 s plus its uplink's time (P1).

The uplink is shaped to 3 Mbit/s, with bursts of 64 KB. --control has bursts of 4 KB.
"""
import re
import time

from kit.followers import padded_chain
from kit.harness import CONTROL, DIR, ROSTER, init, known_bug, move_relays_to, other_host, ready
from kit.harness import relay, settings, sh, start, verdict

known_bug("deadline-14")
init(4)
move_relays_to(*(f"10.8.0.{i + 1}" for i in range(4)))
for i in range(4):
    settings(i).write_text(re.sub(r"(?m)^(mesh_)?listen = .*\n", "", settings(i).read_text()))
    relay(i)
assert ready(20, 4)
there = other_host()
sh(f"{' '.join(there)} ip link set dev eth0 gso_max_segs 1")
burst = 4 if CONTROL else 64
sh(f"{' '.join(there)} tc qdisc add dev eth0 root tbf rate 3mbit burst {burst}kb latency 100ms")
for block in padded_chain(8, 990_000):
    (DIR / "block").write_bytes(block.raw)
    began = time.monotonic()
    flags = "--roster", ROSTER, "--timeout", 15, DIR / "block"
    code = start("submit", "tessera-client", "submit", *flags, before=there).wait()
    if (took := time.monotonic() - began) > 5 or code != 0:
        break
verdict(
    took <= 5 and code == 0,
    f"block {block.height} took {took:.1f} s, with exit code {code}",
    bounded=code == 0,
)
