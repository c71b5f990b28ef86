#!/usr/bin/python3
"""A pool with a hidden address loses no block when its two addresses take turns: each is fetched,
or told as a gap (K9, K3, K32).

It first starts during a hijack, and follows by the hidden address. That is taken too, for 150
blocks. Then the public address works. Later the pool is restarted with its state and only the
public address. --control has 90 blocks.
"""
import time

from kit.harness import CONTROL, DIR, ROSTER, blocks, events, run, sh, start, state, until, verdict
from kit.hidden import relays_and_pools_host

count = 90 if CONTROL else 150
host = relays_and_pools_host()
sh(
    "nft 'add table ip t; add chain ip t in { type filter hook prerouting priority 0; }; add chain"
    " ip t out { type filter hook postrouting priority 0; }'"
)


def cut(*addresses):
    sh(
        "nft 'flush table ip t;"
        + "".join(
            f" add rule ip t in ip saddr {a} drop; add rule ip t out ip daddr {a} drop;"
            for a in addresses
        )
        + "'"
    )


def pool(*more):
    return start(
        "pool",
        "tessera-client",
        "follow",
        "--roster",
        ROSTER,
        "--key",
        DIR / "net/pool.key",
        "--state",
        DIR / "state",
        "--block-events",
        "--bind",
        "10.9.0.2",
        *more,
        before=host,
    )


def send(some):
    for i, (_, raw) in enumerate(some):
        (DIR / f"{i}.raw").write_bytes(raw)
    assert (
        run(
            "tessera-client",
            "submit",
            "--roster",
            ROSTER,
            *(DIR / f"{i}.raw" for i in range(len(some))),
        ).returncode
        == 0
    )


chain = list(blocks(1000, 5 + count + 1))


def missing(upto):
    had = {e["hash"] for e in events("pool", "block")}
    return [height for height, (block, _) in enumerate(chain[:upto], 1) if block not in had]


cut("10.9.0.2")
first = pool("--hidden-bind", "10.7.0.9")
assert until(lambda: state("pool") == "fresh", 10)
send(chain[:5])
assert until(lambda: not missing(5), 10)
time.sleep(1.5)
cut("10.9.0.2", "10.7.0.9")
send(chain[5:-1])
assert until(lambda: state("pool") == "stale", 10)
cut("10.7.0.9")
until(lambda: not missing(-1), 15)
before = missing(-1), state("pool")
time.sleep(1.5)
first.terminate()
first.wait()
pool()
send(chain[-1:])
until(lambda: not missing(None), 15)
left = missing(None)
verdict(
    not left,
    (
        f"before the restart it lacked {len(before[0])} blocks and said {before[1]}; after it, it"
        f" lacks {len(left)} ({left[:1]} to {left[-1:]}), says {state('pool')}, and has told of"
        f" gaps {events('pool', 'gap')}"
    ),
)
