#!/usr/bin/python3
"""With --compare-peer, `report` has the relays' lead on every block. The peer is first with four
blocks, which come while the bridge is cut off from the relays for some seconds. With --control it
is not cut off.
"""
import socket
import time

from kit.bridges import mend, save, start_bridge
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, init, output, ready, relay, sh, until, verdict
from kit.peer_node import PeerNode
from kit.pools import report

init()
relay(0)
relay(1)
assert ready()
peer, listener, blocks = PeerNode(), socket.create_server(("127.0.0.1", 8333)), empty_chain(5)
assert save(blocks[:1]).returncode == 0
peer.take(blocks[0].raw)
start_bridge("--state", DIR / "state", "--compare-peer", 8333, "--bind", "127.0.0.9")
peer.greet(listener.accept()[0])
assert until(lambda: "8333, is connected" in output("bridge") and peer.links, 10)

sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
if not CONTROL:
    sh("nft add rule inet cut in ip daddr 127.0.0.9 drop")
for block in blocks[1:]:
    peer.take(block.raw)
    time.sleep(1)
    assert save([block]).returncode == 0
mend()
assert until(lambda: all(b.hash in output("bridge") for b in blocks[1:]), 15)
until(lambda: report()["compare_peer"]["blocks"] == 4, 5)
sums, tips = report(), sum(f"tip {b.hash}" in output("bridge") for b in blocks[1:])
verdict(
    sums["compare_peer"]["blocks"] == 4,
    f"the log has 4 new blocks, {tips} of them as tips; the report has {sums['blocks']}, and"
    f" {sums['compare_peer']}",
)
