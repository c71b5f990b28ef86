#!/usr/bin/python3
"""A node gets `notfound` only for a block that no relay holds (K18).

It asks for a block below the bridge's oldest header, and for 11 s the relays' pages of headers are
lost. With --again none is lost, but the node has asked once before, and since then the bridge has
dropped those headers, after a week's blocks; that takes minutes. --control leaves out the loss or
the first question.
"""
import socket
import sys
import time

from kit import chain
from kit.bridges import mend, save, start_bridge
from kit.harness import CONTROL, init, output, ready, relay, sh, until, verdict
from kit.peer_node import PeerNode


def answer_to(block, meanwhile=lambda: None):
    node = PeerNode(follows=False)
    link = node.connect()
    assert until(lambda: node.links, 20)
    node.ask(link, [bytes.fromhex(block.hash)[::-1]])
    meanwhile()

    def answers():
        return [command for command, _ in node.heard if command in ("block", "notfound", "closed")]

    answer = (until(answers, 40) or ["nothing"])[0]
    link.shutdown(socket.SHUT_RDWR)
    return answer


chain.START -= 24_000  # a second for each block
init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(3000)
assert save(made).returncode == 0
start_bridge()
if "--again" in sys.argv:
    assert CONTROL or answer_to(made[10]) == "block"
    asked = time.monotonic()
    week = chain.empty_chain(20_200, made[-1])
    for start in range(0, len(week), 2000):
        some = week[start : start + 2000]
        assert save(some).returncode == 0
        assert until(lambda last=some[-1]: f"tip {last.hash}" in output("bridge"), 60)
    time.sleep(max(3, asked + 10 - time.monotonic()))
    got = answer_to(made[20])
else:
    sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
    if not CONTROL:
        sh("nft add rule inet cut in udp length gt 1100 drop")
    got = answer_to(made[20], lambda: (time.sleep(11), mend()))
verdict(got == "block", f"the node asks for block 21, which both relays hold, and gets `{got}`")
