#!/usr/bin/python3
"""`drain` keeps clients that have nowhere to go. A node is cut off from relay 1, and relay 0 is
drained with relay.toml. The node must stay `fresh`, a new one at its address must get the tip, and
`drain` must wait until the cut ends. With --control the node reaches both relays.
"""
from kit import chain
from kit.followers import Run, relays_for_other_hosts
from kit.harness import CONTROL, output, settings, sh, start, until, verdict
from kit.operators import save

relays_for_other_hosts()
sh("ip addr add 10.16.0.1/32 dev lo")
first, second = chain.empty_chain(2)
if not CONTROL:
    sh(
        "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
        " add rule inet cut in ip saddr 10.16.0.1 ip daddr 10.8.0.2 drop'"
    )
node = Run("--bind", "10.16.0.1")
save([first])
assert until(lambda: node.at(first), 20)
drain = start("drain", "tessera-relay", "drain", "--config", settings(0))
fresh_since = len(node.of("status"))
waits = not until(lambda: drain.poll() is not None, 15)
save([second])
newcomer = Run("--bind", "10.16.0.1")
served = until(lambda: node.at(second) and newcomer.at(second), 10)
states = [line["state"] for line in node.of("status")[fresh_since:]]
sh("nft flush ruleset")
until(lambda: drain.poll() is not None, 30)
verdict(
    served and waits != CONTROL and "stale" not in states and drain.poll() == 0,
    f"served: {served}, as {states}; drain waited: {waits}, and says: {output('drain')}",
)
