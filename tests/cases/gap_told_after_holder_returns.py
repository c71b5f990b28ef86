#!/usr/bin/python3
"""`gap` means that no relay in reach has the blocks, and a client is not `fresh` while it lacks one
that such a relay has (P8).

Relay 2 of three is cut off from the others at height 5. A follower was away for 300 blocks. As it
catches up, its paths to relays 0 and 1 fail for 25 s. Once they are back it must tell of no gap,
and be `fresh` only with every block. --control cuts it off from relay 2 too.
"""
import signal
import time

from kit.followers import Run, padded_chain, spans
from kit.harness import CONTROL, DIR, init, ready, relay, sh, until, verdict
from kit.meters import submit_all
from kit.operators import cut_link, height
from kit.wire import relay_address

init(3)
for i in range(3):
    relay(i)
assert ready(20, 3)
flags = "--state", DIR / "state", "--bind", "127.0.0.3", "--relays-only"
old = padded_chain(5, 10)
submit_all(old)
first = Run(*flags)
assert until(lambda: first.at(old[-1]) and height(2) == 5, 10)
first.end()
for i in range(2):
    cut_link(i, 2)
owed = padded_chain(300, 500_000, old[-1])
for at in range(0, 300, 20):
    submit_all(owed[at : at + 20], "--relay", 0)
ports = ", ".join(str(relay_address(i)[1]) for i in range(3 if CONTROL else 2))


def cut_at_the_tip(run, line):
    if line["event"] == "block" and line["hash"] == owed[-1].hash:
        run.process.send_signal(signal.SIGSTOP)
        sh(
            "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; };"
            f" add rule ip t in udp dport {{ {ports} }} drop;"
            f" add rule ip t in udp sport {{ {ports} }} drop'"
        )
        run.process.send_signal(signal.SIGCONT)


back = Run(*flags, on_line=cut_at_the_tip)
assert until(lambda: back.of("block"), 10)
time.sleep(25)
before = len(back.lines)
assert len(back.of("block")) < len(owed)
sh("nft delete table ip t")
assert until(lambda: len(back.of("block")) >= len(owed) and back.state() == "fresh", 60)
gaps = [(e["from_height"], e["to_height"]) for e in back.lines[before:] if e["event"] == "gap"]
fresh = next(i for i, line in enumerate(back.lines) if line.get("state") == "fresh")
lacking = [line["height"] for line in back.lines[fresh:] if line["event"] == "block"]
verdict(
    not gaps and not lacking,
    f"with all relays in reach it told the gaps {gaps}, and said `fresh` without {spans(lacking)}",
)
