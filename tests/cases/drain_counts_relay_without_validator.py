#!/usr/bin/python3
"""`drain` says that a relay can be stopped only if two others still save blocks. Of three relays
with validators, relay 0 has lost its node since the last block. Relay 1 is drained, and stopped if
the command allows it. The next block must be saved, and the client must be `fresh`.

With --control the node runs.
"""
import time

from kit import chain
from kit.core_rpc import CoreRpc
from kit.harness import CONTROL, ROSTER, init, output, ready, relay, settings, sh, start, state
from kit.harness import known_bug, until, verdict
from kit.operators import headline, said, save, send, stop

known_bug("operator-5512")
init(3)
nodes = [CoreRpc(9000 + i).validates_for(i) for i in range(3)]
relays = [relay(i) for i in range(3)]
assert ready(30, 3)
start("client", "tessera-client", "follow", "--roster", ROSTER)
first, second = chain.empty_chain(2)
save([first])
assert until(lambda: state("client") == "fresh" and nodes[0].tip.hash == first.hash, 10)
time.sleep(1)
if not CONTROL:
    sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
    sh("nft add rule inet cut in tcp dport 9000 reject with tcp reset")
time.sleep(5)
drain, began = start("drain", "tessera-relay", "drain", "--config", settings(1)), time.monotonic()
if not until(lambda: drain.poll() == 0, 25):
    verdict(not CONTROL, "it is not drained")
took, line = time.monotonic() - began, headline(0)
stop(relays[1])
sent = send([second])
verdict(
    sent.returncode == 0,
    f"after {took:.0f} s: {output('drain')} Relay 0 said: {line}. Then {said(sent)}",
    bounded=sent.returncode == 3,
)
