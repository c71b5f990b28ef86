#!/usr/bin/python3
"""After a node has judged wrongly, its operator must be able to make the relay forget that (P5).

Both nodes accept an invalid block, which a longer branch replaces. Node 0 is then mended and syncs
anew. Relay 0 must point to its notes, and after `forget-verdicts` hold all but that block.
"""
from kit import chain
from kit.core_rpc import CoreRpc
from kit.harness import GENESIS, init, ready, relay, until, verdict
from kit.operators import command, headline, height, said, save, stop
from kit.stores import data, logs

init()
nodes = [CoreRpc(9000 + i).validates_for(i) for i in (0, 1)]
first = relay(0)
relay(1)
assert ready(20)
trunk = chain.empty_chain(3)
bad = chain.mine(trunk[-1], extra_reward=1)
save([*trunk, bad])
save(better := chain.empty_chain(2, trunk[-1], tag=1))

for result in command(0, "check"), command(0, "status"):
    assert result.returncode == 0 and "/validated-" in result.stdout, said(result)
assert command(0, "forget-verdicts", "--yes").returncode == 2
stop(first)
assert command(0, "forget-verdicts").returncode == 2 and logs(0)
(others := data(0) / "blocks-to-keep.txt").write_text("mine")
assert (result := command(0, "forget-verdicts", "--yes")).returncode == 0, said(result)
assert others.exists()
others.unlink()

with nodes[0].lock:
    nodes[0].known = {GENESIS: nodes[0].known[GENESIS]}
    nodes[0].bad.add(bad.hash)
    for block in [*trunk, *better]:
        nodes[0].submit(block.raw[:80])
relay(0)
assert until(lambda: height(0) == 5 and "1 side block(s) not judged" in headline(0), 20), headline(
    0
)
verdict(not any(bad.raw in log.read_bytes() for log in logs(0)), headline(0))
