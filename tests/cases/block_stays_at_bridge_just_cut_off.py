#!/usr/bin/python3
"""Two bridges behind the package's haproxy.cfg lose no block. Their public addresses are hijacked.
The first one's hidden line then fails too, and the pool submits a block 1 s later. The spare has a
way throughout. The relays must have that block within 30 s.

--hung: the node hangs too.
--control: the block comes 8 s later.
"""
# Variant: --hung
import shutil
import sys
import time

from kit import chain
from kit.bridges import call, relay_height, save, start_bridge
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

for end in "saddr", "daddr":
    sh(f"nft add rule ip cut in ip {end} 127.0.3.1 drop")
if "--hung" in sys.argv:
    node.may_answer.clear()
time.sleep(8 if CONTROL else 1)
background(lambda: answers.append(call(8404, "submitblock", blocks[1].raw.hex())))
is_out = until(lambda: relay_height(0) == relay_height(1) == 2, 30)
verdict(
    is_out,
    f"submitblock got {answers}, the relays {'have' if is_out else 'lack'} the block, and the spare"
    f" says kept_in {output('b').count('(kept_in)')} times",
)
