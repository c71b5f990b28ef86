"""Real relays and clients in a network namespace of their own. See ../README.md."""
import atexit
import hashlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SKIPPED = 77
CONTROL = "--control" in sys.argv
KNOWN_BUGS = []

if not os.environ.get("CASE_IN_OWN_NETWORK"):
    if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
        print("skipped: it needs privileges, to make namespaces")
        sys.exit(SKIPPED)
    os.environ["CASE_IN_OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
BUILD = Path(os.environ.get("TESSERA_BUILD", "build")).resolve()
BIN, DIR, STARTED = BUILD / "bin", Path(tempfile.mkdtemp(prefix="case-")), []
ROSTER = DIR / "net/roster.toml"
GENESIS = "0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206"


@atexit.register
def clean_up():
    for process in STARTED:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    shutil.rmtree(DIR, ignore_errors=True)


def sh(line):
    subprocess.run(line, shell=True, check=True)


def run(name, *args, **more):
    return subprocess.run([BIN / name, *map(str, args)], capture_output=True, text=True, **more)


def output(label):
    return (DIR / f"{label}.log").read_text()


def known_bug(name):
    """Marks the case as expected to fail by its verdict. A broken set-up still fails the test."""
    KNOWN_BUGS.append(name)


def verdict(good, text):
    print("ok:" if good else "FAIL:", *str(text).split())
    if KNOWN_BUGS and not CONTROL:
        print("skipped: did not show this time:" if good else "expected to fail:", *KNOWN_BUGS)
        sys.exit(SKIPPED if good else 0)
    sys.exit(0 if good else 1)


def sha2(data):
    return hashlib.sha256(hashlib.sha256(data).digest()).digest()


def settings(i):
    return DIR / f"net/relay-{i}/relay.toml"


def relay(i, **more):
    return start(f"relay-{i}", "tessera-relay", "run", "--config", settings(i), **more)


def rpc_body(raw):
    return json.dumps({"id": 1, "method": "submitblock", "params": [raw.hex()]})


def start(label, name, *args, before=(), **more):
    STARTED.append(
        subprocess.Popen(
            [*before, BIN / name, *map(str, args)],
            stdout=open(DIR / f"{label}.log", "a"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
            **more,
        )
    )
    return STARTED[-1]


def until(holds, seconds):
    end = time.monotonic() + seconds
    while not holds() and time.monotonic() < end:
        time.sleep(0.05)
    return holds()


def init(relays=2, pools=1):
    assert (
        run(
            "tessera-lab",
            "init",
            "--dir",
            DIR / "net",
            "--relays",
            relays,
            "--chain",
            "regtest",
            "--pools",
            pools,
        ).returncode
        == 0
    )


def ready(seconds=10, relays=2):
    return until(
        lambda: all(
            run("tessera-relay", "status", "--config", settings(i)).returncode == 0
            for i in range(relays)
        ),
        seconds,
    )


def bridge(*flags):
    """Relays, and a bridge that takes submitblock on port 8404."""
    init()
    relay(0)
    relay(1)
    assert ready()
    start("bridge", "tessera-client", "bridge", "--roster", ROSTER, "--rpc", 8404, *flags)
    assert until(lambda: "fresh" in output("bridge"), 10)


def events(label, kind):
    lines = [json.loads(line) for line in output(label).split("\n")[:-1] if line.startswith("{")]
    return [line for line in lines if line["event"] == kind]


def state(label):
    return ([None] + [e["state"] for e in events(label, "status")])[-1]


def blocks(padding, count=16):
    """Yields (hash, bytes) of regtest blocks 1 to `count`, each a coinbase with so many bytes of
    padding.
    """
    parent = bytes.fromhex(GENESIS)[::-1]
    for height in range(1, count + 1):
        number = height.to_bytes(height.bit_length() // 8 + 1, "little")
        mark = (bytes([0x50 + height]) if height <= 16 else bytes([len(number)]) + number) + b"\0"
        script = b"\x6a" + bytes(padding)
        n = len(script)
        size = (
            b"\xfe" + struct.pack("<I", n)
            if n > 0xFFFF
            else b"\xfd" + struct.pack("<H", n)
            if n > 252
            else bytes([n])
        )
        tx = (
            b"\2\0\0\0\1"
            + bytes(32)
            + b"\xff" * 4
            + bytes([len(mark)])
            + mark
            + b"\xff" * 4
            + b"\1"
            + bytes(8)
            + size
            + script
            + bytes(4)
        )
        head = (
            struct.pack("<I", 4)
            + parent
            + sha2(tx)
            + struct.pack("<II", int(time.time()) - 83 - count + height, 0x207FFFFF)
        )
        header = next(h for n in range(999) if sha2(h := head + struct.pack("<I", n))[31] < 0x7F)
        parent = sha2(header)
        yield parent[::-1].hex(), header + b"\1" + tx


def submit(raw, *flags, **more):
    (DIR / "block.raw").write_bytes(raw)
    return run(
        "tessera-client",
        "submit",
        "--roster",
        ROSTER,
        "--timeout",
        8,
        *flags,
        DIR / "block.raw",
        **more,
    )


def other_host(subnet=0):
    """A second namespace at 10.9.SUBNET.2, routed through this one. Returns the words that run a
    command there.
    """
    STARTED.append(
        holder := subprocess.Popen(["unshare", "--net", "sleep", "600"], start_new_session=True)
    )
    until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    there = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
    sh(
        f"ip link add name v{subnet} type veth peer name eth0 netns {holder.pid} && ip link set dev"
        f" v{subnet} up && ip addr add 10.9.{subnet}.1/24 dev v{subnet} && echo 1 >"
        " /proc/sys/net/ipv4/ip_forward"
    )
    sh(
        f"{there[0]} {there[1]} sh -c 'ip link set lo up && ip link set dev eth0 up && ip addr add"
        f" 10.9.{subnet}.2/24 dev eth0 && ip route add default via 10.9.{subnet}.1'"
    )
    return there


def bcoin(script):
    """Runs JavaScript that has `bcoin` on regtest. Needs `tests/bcoin/run-node build/bcoin`, which
    the tests run too.
    """
    (DIR / "node.js").write_text("const bcoin = require('bcoin'); bcoin.set('regtest');\n" + script)
    modules = BUILD / "bcoin/node_modules"
    start(
        "node",
        shutil.which("node"),
        DIR / "node.js",
        env={**os.environ, "NODE_BACKEND": "js", "NODE_PATH": str(modules)},
    )


def move_relays_to(*addresses):
    """Gives relay I the IPv4 address addresses[I] in the roster, and this host those addresses."""
    head, *entries = ROSTER.read_text().split("[[relay]]")
    entries = [
        re.sub(r', "\[::1\]:\d+"', "", entry).replace("127.0.0.1", address)
        for entry, address in zip(entries, addresses)
    ]
    ROSTER.write_text("[[relay]]".join([head, *entries]))
    for address in set(addresses):
        sh(f"ip addr add {address}/32 dev lo")


def show_logs(*failure):
    """A broken set-up says what the programs said last."""
    sys.__excepthook__(*failure)
    for log in sorted(DIR.glob("*.log")):
        for line in log.read_text(errors="replace").splitlines()[-6:]:
            print(f"{log.stem}: {line[:300]}", file=sys.stderr)


sys.excepthook = show_logs
sh("ip link set lo up")
# A killed faketime leaves files there, which stop a later one that gets its process id.
sh("mount -t tmpfs tmpfs /dev/shm")
