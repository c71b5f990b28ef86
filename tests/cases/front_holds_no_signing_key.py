#!/usr/bin/python3
"""No child that holds a socket of the clients' port may have the relay's key in its memory, or in a
file that it holds open: neither the seed, nor its text, nor the scalar that signs and agrees. The
slow path has all three, and no such socket.
"""
import hashlib
import os
import re
from pathlib import Path

from kit.fronts import Site, settled_nodes
from kit.harness import verdict
from kit.meters import child
from kit.operators import home

site = Site(2)
settled_nodes(site, 4)
text = (home(0) / "relay.key").read_text().split()[-1]
seed = bytes.fromhex(text)
secrets = {"text": text.encode(), "seed": seed, "scalar": hashlib.sha512(seed).digest()[1:31]}


def contents(pid):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        maps = Path(f"/proc/{pid}/maps").read_text()
        for first, end in re.findall(r"(?m)^(\w+)-(\w+) r(?!.*(?:\[vvar|bpf-map))", maps):
            yield os.pread(memory.fileno(), int(end, 16) - int(first, 16), int(first, 16))
    for held in Path(f"/proc/{pid}/fd").iterdir():
        if held.is_file() and not os.readlink(held).startswith("anon_inode"):
            yield held.read_bytes()


def found_in(pid):
    return {name for content in contents(pid) for name in secrets if secrets[name] in content}


def holds_client_port(pid):
    rows = [line.split() for line in Path(f"/proc/{pid}/net/udp").read_text().splitlines()[1:]]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{8400:04X}")}
    return any(held.resolve().name in sockets for held in Path(f"/proc/{pid}/fd").iterdir())


slow = child(site.processes[0], "tessera-slow")
assert found_in(slow) == set(secrets)
faults = ["tessera-slow reads the clients' port"] if holds_client_port(slow) else []
looked_at = {"the supervisor of front 1": site.processes[1].pid}
for i, process in site.processes.items():
    looked_at |= {
        f"{name} of front {i}": child(process, name) for name in ("tessera-fast", "tessera-front")
    }
for name, pid in looked_at.items():
    assert holds_client_port(pid)
    faults += [f"{name} has the key's {what}" for what in found_in(pid)]
verdict(not faults, "; ".join(faults) or f"none of {len(looked_at)} processes has the key")
