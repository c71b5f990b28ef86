#!/usr/bin/python3
"""`report` must count each block that a running client did not have in 5 s. A node gets no large
datagram, so it is heard but gets none of 100 blocks. Each must count as late for it, also once its
operator has stopped it.

With --control its line is sound.
"""
import time

from kit.followers import Run, padded_chain
from kit.harness import CONTROL, ready, relay, sh, until, verdict
from kit.operators import ask, network, save

network(2)
relay(0), relay(1)
assert ready()
blocks = padded_chain(101, 5000)
node = Run("--bind", "127.0.9.1")
save(blocks[:1])
assert until(lambda: node.at(blocks[0]), 10)
time.sleep(4)  # It has reported.
if not CONTROL:
    sh(
        "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
        " add rule inet cut in ip daddr 127.0.9.1 meta length > 1000 drop'"
    )
save(blocks[1:], timeout=30)
time.sleep(18)


def look():
    report = ask(0, "report")
    return report["clients"]["late"], report["p2_percent"], report["clients_left_out"]


missed, running = 101 - len(node.of("block")), look()
node.end()
time.sleep(20)
stopped = look()
verdict(
    running[0] == stopped[0] == missed,
    f"the node lacks {missed} blocks. Late, p2_percent and clients_left_out: {running} while it"
    f" runs, and {stopped} once it is stopped",
)
