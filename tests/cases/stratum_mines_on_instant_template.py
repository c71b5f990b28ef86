#!/usr/bin/python3
"""A stratum server and a miner, through the bridge, mine blocks on instant templates that the
relays and bcoin accept: before segwit and after, and across a retarget. Each template equals
bcoin's own for that tip. There is none where the reward halves or segwit may start.

Both chains retarget every 20 blocks. bcoin is paused from each rival's block until the miner has
found its own, so no template can be the node's.
"""
import os
import signal
import time

from kit import chain
from kit.bridges import call, give, node, node_rpc, relay_status, save, start_bridge
from kit.harness import DIR, NEVER, ROSTER, init, output, ready, relay, until, verdict
from kit.pools import template, thread
from kit.stratum import Miner, StratumServer

PERIOD, SPACING = 20, 4
init(witness_time=NEVER)
ROSTER.write_text(
    ROSTER.read_text().replace(
        "[chain]", f"[chain]\nretarget_interval = {PERIOD}\nblock_interval_s = {SPACING}"
    )
)
relay(0)
relay(1)
assert ready()
rules = f"""Object.assign(bcoin.Network.primary.pow, {{noRetargeting: false, targetReset: false,
  retargetInterval: {PERIOD}, targetSpacing: {SPACING}, targetTimespan: {PERIOD * SPACING}}});"""
pools_node = node(9000, 8403, rules)
node(9001, prelude=rules)  # It says what is due.
flags = "--key", DIR / "net/pool.key", "--rpc", 8404, *node_rpc(9000), "--instant-templates"
start_bridge(*flags)


def rivals_block():
    """Blocks keep the easiest target, until they come too fast from height 420 on."""
    due = template(9001)
    parent = chain.Block(due["previousblockhash"], due["height"] - 1)
    planned = chain.START + 5 * min(parent.height, 420) + max(parent.height - 420, 0)
    block = chain.restamp(chain.mine(parent), max(planned, due["mintime"]), int(due["bits"], 16))
    give(9001, [block])
    return block


def grow_to(height):
    blocks = [rivals_block() for _ in range(call(9001, "getblockcount"), height)]
    assert save(blocks).returncode == 0
    # Only bcoin's own id starts so. An instant template would not show that it has the block.
    assert until(lambda: server.templates[-1]["longpollid"].startswith(blocks[-1].hash), 60)


def mine_at(height):
    grow_to(height - 2)
    os.killpg(pools_node.pid, signal.SIGSTOP)
    thread(save, [rival := rivals_block()])
    found = miner.mine_on(rival.hash)
    os.killpg(pools_node.pid, signal.SIGCONT)
    instant, due = next(t for t in server.templates if t["height"] == height), template(9001)
    for key in "curtime", "maxtime", "expires":
        assert abs(instant[key] - due.pop(key)) < 10, key
    del due["longpollid"]
    assert due.items() <= instant.items(), (instant, due)
    assert until(lambda: found in server.answers, 20) and server.answers[found] is None
    assert until(lambda: call(9000, "getbestblockhash") == found, 20), output("node-9000")
    assert until(lambda: all(relay_status(i)["tip"]["hash"] == found for i in range(2)), 20)
    assert call(9001, "submitblock", call(9000, "getblock", found, False)) is None
    return rival.raw[72:76][::-1].hex(), instant["bits"]


def waits_at(height):
    grow_to(height - 2)
    os.killpg(pools_node.pid, signal.SIGSTOP)
    thread(save, [rivals_block()])
    told = until(lambda: f"no instant template on height {height - 1}" in output("bridge"), 20)
    time.sleep(0.2)
    waited = server.templates[-1]["height"] < height
    os.killpg(pools_node.pid, signal.SIGCONT)
    return told and waited and until(lambda: server.templates[-1]["height"] == height, 20)


server = StratumServer(3333, 8404)
miner = Miner(3333)
mine_at(5)
assert waits_at(150) and waits_at(432)
mine_at(436)
before, after = mine_at(440)
verdict(before != after, f"the last block took the bits from {before} to {after}")
