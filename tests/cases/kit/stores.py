"""What the store cases share: a relay's status, and the places of the records in its block log."""
import json
import os
import signal
import struct
import subprocess

from kit import chain
from kit.harness import run, settings, until
from kit.meters import coinbase_block

FRAME = 40
KINDS = "mark status body undo commit index coins snapshot headers anchor run_commit".split()


def status(i):
    return json.loads(
        run("tessera-relay", "status", "--json", "--config", settings(i)).stdout or "{}"
    )


def height(i):
    return status(i).get("tip", {}).get("height", -1)


def data(i):
    return settings(i).parent / "data"


def logs(i):
    return sorted(data(i).glob("blocks-*.log"))


def scrub(i):
    return status(i)["store"]["scrub"]


def padded(parent, size, tag=0):
    return coinbase_block(parent, chain.u64(0) + chain.sized(b"\x6a" + os.urandom(size)), 1, tag)


def stop(process, i, how=signal.SIGTERM):
    os.killpg(process.pid, how)
    process.wait()
    assert until(lambda: subprocess.run(["flock", "-n", data(i), "true"]).returncode == 0, 10)


def records(file):
    """Yields (kind, offset of the frame, size of the payload)."""
    content, at = file.read_bytes(), 0
    while content[at : at + 4] == b"TSRA":
        kind, size = struct.unpack_from("<H8xQ", content, at + 6)
        yield KINDS[kind], at, size
        at += FRAME + size


def place_of(i, block):
    """The log that has the block's bytes, and where they start."""
    return next(
        (file, at) for file in logs(i) if (at := file.read_bytes().find(block.raw[:100])) >= 0
    )


def flip(file, at):
    with open(file, "r+b") as opened:
        opened.seek(at)
        old = opened.read(1)
        opened.seek(at)
        opened.write(bytes([old[0] ^ 1]))
        opened.flush()
        os.fsync(opened.fileno())
