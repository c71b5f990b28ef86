#!/usr/bin/python3
"""A pool's blocks "leave without waiting for its node" (pools.md). Two bridges stand behind the
package's haproxy.cfg, with the node's cookie. The pool software has a right password of its own,
and has just been given work. The public addresses are hijacked, and the first bridge's hidden one
too. The node hangs, and the pool submits a block. The relays must have it within 30 s.

--restart: there is one bridge, which is restarted while the node hangs.
--long: there is one bridge, and the node has hung for 125 s.
--stranger: first, a caller with a wrong password gives a block that is not on the tip. That must
expose nothing.
--control: the pool software has the bridge's password.
"""
# Variant: --restart
# Variant: --restart --stranger
import shutil
import sys
import time

from kit import chain
from kit.bridges import call, credentials, relay_height, save, start_bridge, stop
from kit.harness import CONTROL, DIR, output, start, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.pools import TERMS, FullerNode, background

POOL = "x:secret" if CONTROL else "pool:own"
RESTART, LONG = "--restart" in sys.argv, "--long" in sys.argv
SITES = "a" if RESTART or LONG else "ab"


def bridge(site):
    n = 1 + SITES.index(site)
    port = 8403 + 10 * n
    flags = "--key", DIR / "net/pool.key", "--listen", port, "--rpc", port + 1, *node.flags
    flags += "--metrics", port + 3, "--state", DIR / site
    flags += ("--site", site) if SITES == "ab" else ()
    flags += "--bind", f"127.0.2.{n}", "--hidden-bind", f"127.0.3.{n}"
    return start_bridge(*flags, "--node-rpc-credentials", credentials(), label=site)


blocks, answers = chain.empty_chain(2), []
node = FullerNode(8332, blocks, password={"x:secret", POOL})
relays()
assert save(blocks[:1]).returncode == 0
bridges = [bridge(site) for site in SITES]
port = 8404 if SITES == "ab" else 8414
if SITES == "ab":
    start("proxy", shutil.which("haproxy"), "-f", "packaging/pools/haproxy.cfg")
time.sleep(3)
for address in "127.0.2.1", "127.0.2.2":
    cut(address, RELAYS)
assert until(lambda: all("route: hidden" in output(site) for site in SITES), 20)
if SITES == "ab":
    cut("127.0.3.1", RELAYS)
    assert until(lambda: "route: none" in output("a") and "status: stale" in output("a"), 20)
    time.sleep(2)
assert call(port, "getblocktemplate", TERMS, password=POOL)["height"] == 2
node.may_answer.clear()
if RESTART:
    stop(bridges[0])
    bridge("a")
time.sleep(125 if LONG else 1)
if "--stranger" in sys.argv:
    orphan = chain.empty_chain(5, tag=7)[-1]
    background(lambda: call(port, "submitblock", orphan.raw.hex(), password="guest:wrong"))
    assert not until(lambda: "(exposed)" in output(SITES[-1]), 8)
background(lambda: answers.append(call(port, "submitblock", blocks[1].raw.hex(), password=POOL)))
is_out = until(lambda: relay_height(0) == relay_height(1) == 2, 30)
verdict(
    is_out,
    f"submitblock got {answers}, the relays {'have' if is_out else 'lack'} the block, and kept_in"
    f" is said {output(SITES[-1]).count('(kept_in)')} times",
)
