#!/usr/bin/python3
"""At Tor's round trip, a client with a mempool has each block within 5 s by TCP, and stays fresh.

Four clients reach only one server: by UDP, by TCP, through a proxy beside the client, and through
that and a stand-in for Tor, which hides any loss. A block has 1.5 MB, all of it new to the relays.
The verdict is on the times of `tcp` and `tor`, and the freshness of `tor`.
bench/tcp/run plays this with other settings, for all the times.
"""
import os
import statistics
import time

from kit import chain
from kit.bridges import save
from kit.delay import delay
from kit.followers import Run, relays_for_other_hosts
from kit.harness import DIR, output, sh, until, verdict
from kit.neighbours import cut
from kit.tcp import PORT, circuit, socks_server, volunteer

RTT_MS, LOSS, BLOCKS, UNKNOWN, PAUSE = (
    float(os.environ.get(name, default))
    for name, default in dict(RTT_MS=600, LOSS=0, BLOCKS=2, UNKNOWN=0.02, PAUSE=2).items()
)
COINS, INPUTS = 9600, 4
WAYS = {
    "udp": ("--bind", "10.6.1.1", "--neighbour", "10.7.0.1:8405"),
    "tcp": ("--bind", "10.6.2.1", "--neighbour", f"tcp://10.7.0.1:{PORT}"),
    "proxy": ("--proxy", "socks5://10.7.0.9:1080", "--neighbour", f"tcp://10.7.0.1:{PORT}"),
    "tor": ("--proxy", "socks5://10.7.0.9:1080", "--neighbour", f"tcp://10.7.0.9:{PORT}"),
}

old = chain.empty_chain(100 + int(BLOCKS))
funds = [chain.spend([b.coinbase.coin(0)], [10**5] * COINS) for b in old[: int(BLOCKS)]]
for fund in funds:
    old.append(chain.mine(old[-1], [fund]))
new = [old[-1]]
with open(DIR / "mempool", "w") as mempool:
    for fund in funds:
        txs = [
            chain.spend([fund.coin(i + j) for j in range(INPUTS)], [1000])
            for i in range(0, COINS, INPUTS)
        ]
        new.append(chain.mine(new[-1], txs))
        known = [tx for tx in txs if int.from_bytes(tx.txid[:2], "big") >= UNKNOWN * 65536]
        mempool.writelines(tx.raw.hex() + "\n" for tx in known)

relays_for_other_hosts()
assert save(old).returncode == 0
volunteer("server", "10.7.0.1")
for address in "10.6.1.1", "10.6.2.1", "10.6.3.1":
    sh(f"ip addr add {address}/32 dev lo")
    cut(address, "10.8.0.1")
    cut(address, "10.8.0.2")
delay(["from 10.6.0.0/16 to 10.7.0.1", "from 10.7.0.1 to 10.6.0.0/16"], RTT_MS / 2000, LOSS)
socks_server("10.7.0.9", "-b", "10.6.3.1")
circuit("10.7.0.9", "10.7.0.1", RTT_MS / 1000)


def timed(*flags):
    return Run(*flags, on_line=lambda _, line: line.update(at=time.monotonic()))


def told(run, kind, block):
    return next((line.get("at") for line in run.of(kind) if line["hash"] == block.hash), None)


near = timed("--headers", "--relays-only")
runs = {way: timed("--mempool", DIR / "mempool", *flags) for way, flags in WAYS.items()}
assert until(lambda: all(run.at(old[-1]) for run in runs.values()), 40), output("follow")
began, times = time.monotonic(), {way: [] for way in runs}
for block in new[1:]:
    time.sleep(PAUSE)
    assert save([block]).returncode == 0
    assert until(lambda: all(told(run, "tip", block) for run in runs.values()), 30)
    for way, run in runs.items():
        times[way].append(told(run, "tip", block) - told(near, "header", block))
for way, seconds in times.items():
    each = " ".join(f"{1000 * s:.0f}" for s in seconds)
    print(
        f"{way:5}: median {1000 * statistics.median(seconds):.0f} ms after the relay's word; {each}"
    )
lapsed = [way for way in runs if runs[way].of("status")[-1]["at"] > began]
worst = max(times["tcp"] + times["tor"])
verdict(
    worst < 5 and "tor" not in lapsed, f"the slowest took {worst:.2f} s; these lapsed: {lapsed}"
)
