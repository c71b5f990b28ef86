#!/usr/bin/python3
"""A pool that gets back in by a hidden address fetches all that it missed, and is not `fresh` until
it has (P8, K3, K9).

A pool's only address is cut off for 150 blocks. Its operator adds --hidden-bind, as the manual
advises, and restarts it with its state.

--control has 90 blocks.
"""
import time

from kit.harness import CONTROL, DIR, ROSTER, blocks, events, run, sh, start, state, until, verdict
from kit.hidden import relays_and_pools_host

count = 90 if CONTROL else 150
host = relays_and_pools_host()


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
        "--blocks",
        DIR / "blocks",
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
    return [
        height
        for height, (block, _) in enumerate(chain[:upto], 1)
        if not (DIR / f"blocks/{block}.raw").exists()
    ]


first = pool()
send(chain[:5])
assert until(lambda: not missing(5) and state("pool") == "fresh", 10)
time.sleep(1.5)
sh(
    "nft 'add table ip t; add chain ip t in { type filter hook prerouting priority 0; }; add rule"
    " ip t in ip saddr 10.9.0.2 drop; add chain ip t out { type filter hook postrouting priority 0;"
    " }; add rule ip t out ip daddr 10.9.0.2 drop'"
)
send(chain[5:-1])
assert until(lambda: state("pool") == "stale", 10)
first.terminate()
first.wait()

pool("--hidden-bind", "10.7.0.9")
fresh = until(lambda: state("pool") == "fresh", 15)
time.sleep(0.2)
then = missing(-1) if fresh else []
send(chain[-1:])
until(lambda: not missing(None), 15)
left = missing(None)


def some(heights):
    return (
        f"{len(heights)} blocks" + f" (heights {heights[0]} to {heights[-1]})" * bool(heights)
        if heights
        else "none"
    )


verdict(
    not then and not left and state("pool") == "fresh",
    (
        f"on saying fresh it lacked {some(then)}; 15 s later it lacks {some(left)}, says"
        f" {state('pool')} at height {events('pool', 'tip')[-1]['height']}, and has told of gaps"
        f" {events('pool', 'gap')}"
    ),
)
