#!/usr/bin/python3
"""A silent relay has denied nothing. The only relay that keeps old blocks is down for 35 s, while
an ordered stream and a bridge's node ask for them. Neither may be told that they are gone, new
blocks must come meanwhile, and the old ones once it is back.

--cut: it keeps running, and the path to it is cut for 80 s. --control: neither happens.
"""
# Variant: --cut
import sys
import time

from kit.followers import padded_chain
from kit.harness import CONTROL, ROSTER, output, relay, sh, start, until, verdict
from kit.keepers import one_keeps_all
from kit.operators import save, stop
from kit.ordered import ordered, stream
from kit.peer_node import PeerNode
from kit.wire import relay_address

CUT = "--cut" in sys.argv
keeper, made = one_keeps_all()
if CUT and not CONTROL:
    sh(
        "nft 'add table inet t; add chain inet t in { type filter hook input priority 0; };"
        f" add rule inet t in udp dport {relay_address(0)[1]} drop'"
    )
elif not CONTROL:
    stop(keeper)
client = ordered("--from", 1)
start("bridge", "tessera-client", "bridge", "--roster", ROSTER)
assert until(lambda: "fresh" in output("bridge"), 20)
node = PeerNode(follows=False)


def ask():
    link = node.connect()
    assert until(lambda: link in node.links, 10)
    node.ask(link, [bytes.fromhex(made[5].hash)[::-1]])


def told(command):
    return any(said == command for said, _ in node.heard)


ask()
time.sleep(80 if CUT else 35)
made += padded_chain(1, 1000, made[-1])
save(made[-1:])
has_news = until(lambda: any(line["hash"] == made[-1].hash for line in client.of("tip")), 20)
if CUT and not CONTROL:
    sh("nft delete table inet t")
    ask()  # The bridge has hung up, so that a node would turn to its other peers.
elif not CONTROL:
    relay(0)
until(lambda: client.at(made[-1]) and told("block"), 60)
verdict(
    has_news
    and [line.get("hash") for line in stream(client)] == [block.hash for block in made]
    and told("block")
    and not told("notfound"),
    f"the new block came: {has_news}; {len(client.of('connect'))} of {len(made)} are connected;"
    f" gaps: {client.of('gap')}; the node got the block: {told('block')}, and notfound:"
    f" {told('notfound')}",
)
