"""harness.py and chain.py, with meters for time and memory."""
import http.client
import json
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from kit import chain
from kit.harness import BIN, DIR, ROSTER, STARTED, rpc_body, run, sha2, until

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # So that `timeout` still cleans up.


def like_tessera():
    """The `tessera` preset's size rule (4 MB, no weight) and a constant reward, on regtest's easy
    work.
    """
    ROSTER.write_text(
        ROSTER.read_text().replace('preset = "regtest"', 'preset = "regtest"\nmax_block_weight = 0')
    )


def child(process, name):
    for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
        if Path(f"/proc/{pid}/comm").read_text().strip() == name:
            return int(pid)


def mb(pid, field="VmRSS"):
    return int(re.search(field + r":\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def cpu(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()[11:13])) / 100


def rpc(raw, port=8404):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    body = rpc_body(raw)
    began = time.time()
    link.request("POST", "/", body)
    return json.load(link.getresponse())["result"], time.time() - began


def coinbase_block(parent, outs, count, tag=0):
    """A block whose coinbase has `count` outputs, given as bytes."""
    c, height = chain, parent.height + 1
    number = (
        bytes([0x50 + height])
        if height <= 16
        else c.sized(height.to_bytes((height.bit_length() + 8) // 8, "little"))
    )
    tx = (
        c.u32(2)
        + b"\1\0"[:1]
        + bytes(32)
        + b"\xff" * 4
        + c.sized(number + b"\4" + c.u32(tag))
        + b"\xff" * 4
        + c.varint(count)
        + outs
        + c.u32(0)
    )
    head = (
        c.u32(0x20000003)
        + bytes.fromhex(parent.hash)[::-1]
        + sha2(tx)
        + c.u32(c.START + height)
        + c.u32(0x207FFFFF)
    )
    header = next(h for n in range(999) if sha2(h := head + c.u32(n))[31] < 0x7F)
    return c.Block(sha2(header)[::-1].hex(), height, header + b"\1" + tx)


def submit_all(made, *flags):
    for first in range(0, len(made), 3000):
        files = [DIR / f"b{i}" for i in range(len(made[first : first + 3000]))]
        for file, block in zip(files, made[first:]):
            file.write_bytes(block.raw)
        done = run("tessera-client", "submit", "--roster", ROSTER, *flags, *files)
        assert done.returncode == 0, done.stderr


class Follower:
    """A `follow` whose lines are stamped as they come."""

    def __init__(self, *flags, roster=ROSTER, **more):
        self.seen, self.states, self.began = {}, [], time.time()
        self.process = subprocess.Popen(
            [BIN / "tessera-client", "follow", "--roster", roster, *map(str, flags)],
            stdout=subprocess.PIPE,
            start_new_session=True,
            **more,
        )
        STARTED.append(self.process)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.process.stdout:
            event = json.loads(line)
            if event["event"] == "status":
                self.states.append((time.time(), event["state"]))
            else:
                self.seen.setdefault(event["hash"], time.time())

    def wait(self, block, since, seconds=60):
        return (
            self.seen[block.hash] - since
            if until(lambda: block.hash in self.seen, seconds)
            else float("inf")
        )
