#!/usr/bin/python3
"""Two bridges behind the package's haproxy.cfg lose no block. Their public addresses are hijacked,
and their hidden ones work. The pool submits a block, and the first bridge is killed 0.3 s after the
node has it, and stays down. The relays must have that block within 30 s.

--answered: it is killed as soon as `submitblock` has answered `null`.
--dark: it lives, but its hidden address is hijacked too.
--control: it is killed just before the block is submitted.
"""
# Variant: --answered
# Variant: --dark
import shutil
import sys
import time

from kit import chain
from kit.bridges import call, relay_height, save, start_bridge, stop
from kit.harness import CONTROL, DIR, init, output, ready, relay, sh, start, until, verdict
from kit.pools import FullerNode, background

blocks, bridges, answers = chain.empty_chain(2), [], []
node = FullerNode(8332, blocks)
init()
relay(0)
relay(1)
assert ready() and save(blocks[:1]).returncode == 0
for host, (site, port) in enumerate([("a", 8413), ("b", 8423)], 1):
    flags = "--key", DIR / "net/pool.key", "--site", site, "--listen", port, "--rpc", port + 1
    flags += "--zmq", port + 2, "--metrics", port + 3, "--state", DIR / site
    flags += "--bind", f"127.0.2.{host}", "--hidden-bind", f"127.0.3.{host}"
    bridges.append(start_bridge(*flags, *node.flags, label=site))
start("proxy", shutil.which("haproxy"), "-f", "packaging/pools/haproxy.cfg")
time.sleep(3)
sh(
    "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
    " add rule ip cut in ip saddr 127.0.2.0/24 drop; add rule ip cut in ip daddr 127.0.2.0/24 drop'"
)
assert until(lambda: all("route: hidden" in output(site) for site in "ab"), 20)

if "--dark" in sys.argv:
    for end in "saddr", "daddr":
        sh(f"nft add rule ip cut in ip {end} 127.0.3.1 drop")
    assert until(lambda: "route: none" in output("a") and "status: stale" in output("a"), 20)
    time.sleep(2)  # The proxy notices.
elif CONTROL:
    stop(bridges[0])
background(lambda: answers.append(call(8404, "submitblock", blocks[1].raw.hex())))
assert until(lambda: node.chain[-1] == blocks[1].hash, 5)
if "--answered" in sys.argv:
    assert until(lambda: answers, 30) == [None]
    stop(bridges[0])
elif not CONTROL and "--dark" not in sys.argv:
    time.sleep(0.3)
    stop(bridges[0])
is_out = until(lambda: relay_height(0) == relay_height(1) == 2, 30)
verdict(
    is_out,
    f"submitblock got {answers}, the relays {'have' if is_out else 'lack'} the block, and the spare"
    f" says kept_in {output('b').count('(kept_in)')} times",
)
