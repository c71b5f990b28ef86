#!/usr/bin/python3
"""bcoin accepts a block mined on each instant template. COUNT and SEED say how many, and which.

Every rival has some of the mempool's transactions and conflicts with others. The mempool has chains
of spends, locks and rewards that have just become spendable, and fees that the operator has raised.
The node also lists what a mempool that trails a reorganisation may hold, and does not give some
parents. In turn, the rounds add each of SPECIALS. `tests/mutations/templates` takes each safeguard
out, and expects this to fail. With UPSETS=1 the rounds add those instead, and no template is empty.
"""
# Variant: UPSETS=1 COUNT=8
import os
import random
import shutil
from collections import Counter

from kit.bridges import call, give, node, node_rpc, save, start_bridge, stop
from kit.free_coins import COSTLY, FINAL, Lock, Tx, funded_chain, mine
from kit.harness import DIR, init, ready, relay, until, verdict
from kit.held_node import HeldNode
from kit.mock_node import ForkingNode
from kit.pools import template

COUNT, SEED = int(os.environ.get("COUNT", 16)), int(os.environ.get("SEED", 1))
NODE, BRIDGE, MATURITY, BY_TIME = 9100, 8404, 100, 1 << 22
random.seed(SEED)


class World:
    def __init__(self, tip, bridge, node):
        self.tip, self.bridge, self.node, self.made, self.free = tip, bridge, node, {}, []
        self.ghosts, self.hidden, self.listing = {}, set(), None

    def change(self, method, params, result):
        if method == "getrawmempool":
            return self.listing if self.listing is not None else result + list(self.ghosts)
        if method == "getrawtransaction" and params[0] in self.hidden:
            return None
        ghost = self.ghosts.get(params[0]) if params and isinstance(params[0], str) else None
        if ghost and method == "getmempoolentry":
            return {"size": ghost.weight // 4, "fee": ghost.fee / 10**8}
        return ghost.raw.hex() if ghost and method == "getrawtransaction" else result

    def mempool(self):
        """Parents first."""
        listed = set(call(NODE, "getrawmempool"))
        return [tx for tx in self.made.values() if tx.id in listed]

    def find_free_coins(self):
        spent = {coin for tx in self.mempool() for coin in tx.spends}
        self.free = [c for c in self.tip.coins if c not in spent and c.value > 10**6]
        self.free = [coin for coin in self.free if coin.lock.script != COSTLY]
        random.shuffle(self.free)

    def make(self, coins, fee=None, **more):
        more.setdefault("locks", [Lock(is_witness=random.random() < 0.8)] * len(coins))
        tx = Tx(coins, fee or random.randrange(1000, 30_000), **more)
        return self.made.setdefault(tx.id, tx)

    def send(self, txs):
        for tx in txs:
            call(NODE, "sendrawtransaction", tx.raw.hex())
            assert until(lambda: "size" in call(NODE, "getmempoolentry", tx.id), 10), tx.raw.hex()
        return txs

    def chain_of(self, length, coins, **more):
        txs = [self.make(coins, **more)]
        while len(txs) < length:
            txs.append(self.make(txs[-1].coins + [self.free.pop()] * random.randrange(2)))
        return txs

    def add_traffic(self, rivals_time):
        tip, coin = self.tip, self.free.pop
        age = tip.height + 1 - tip.coins[aged := coin()]
        reward = tip.ancestor(MATURITY - 1).reward
        chains = [self.chain_of(random.randint(2, 5), [coin()]) for _ in range(4)]
        chains.append(self.chain_of(2, [coin()], sequence=FINAL - 1, lock_time=tip.height))
        chains.append([self.make([coin()], sequence=FINAL - 1, lock_time=tip.median_time() - 1)])
        chains.append(self.chain_of(2, [aged], sequence=age))
        if reward.value > 10**5:
            chains.append([self.make([reward])])
        self.hidden = {chains[0][0].id}
        self.send([tx for chain in chains for tx in chain])
        for chain in chains[1:4]:
            call(NODE, "prioritisetransaction", chain[-1].id, 0, 50_000)
        # Each is valid one block, or one second, too late for the template.
        age = tip.height + 2 - tip.coins[aged := coin()]
        ghosts = [
            self.make([coin()], sequence=FINAL - 1, lock_time=tip.height + 2),
            self.make([coin()], sequence=FINAL - 1, lock_time=tip.median_time(rivals_time)),
            self.make([aged], sequence=age + 1),
            self.make(chains[1][-1].coins, sequence=random.choice([1, BY_TIME + 1])),
            self.make([tip.ancestor(MATURITY - 3).reward], fee=1),
        ]
        self.ghosts = {tx.id: tx for tx in ghosts}

    def rivals_choice(self):
        """Some of the mempool's small transactions, and conflicts with others."""
        txs, coins = [], set(self.tip.coins)
        for tx in self.mempool():
            if tx.weight > 4000 or b"\xae" * 100 in tx.raw:
                continue
            if (draw := random.random()) < 0.5 and coins.issuperset(tx.spends):
                txs.append(tx if draw < 0.3 else self.make([random.choice(tx.spends)]))
                coins = coins.difference(txs[-1].spends).union(txs[-1].coins)
        return txs

    def extend(self, *blocks):
        assert save(blocks).returncode == 0
        self.reach(blocks[-1])

    def reach(self, block):
        self.tip = block
        assert until(lambda: template(BRIDGE).get("longpollid", "")[:64] == block.hash, 30)

    def overfill_weight(self):
        note = b"\x6a" + bytes(random.randrange(60_000, 95_000))
        self.send([self.make([self.free.pop()], 200_000, note=note) for _ in range(18)])

    def overfill_sigops_in_outputs(self):
        note = b"\xae" * random.randrange(150, 199)
        self.send([self.make([self.free.pop()], 200_000, note=note) for _ in range(8)])

    def overfill_sigops_in(self, lock, count):
        maker = self.make([self.free.pop() for _ in range(3)], locks=[lock] * count)
        self.extend(mine(self.tip, [maker]))
        self.send([self.make([coin], min(200_000, coin.value // 2)) for coin in maker.coins])

    def overfill_sigops_in_scripts(self):
        self.overfill_sigops_in(Lock(COSTLY, is_witness=False), 7)

    def overfill_sigops_in_witnesses(self):
        self.overfill_sigops_in(Lock(COSTLY), 24)

    def trail_a_block(self):
        """The mempool is still that of the tip's parent."""
        held.await_reading()
        self.listing = call(NODE, "getrawmempool")
        self.extend(mine(self.tip, self.rivals_choice()))

    def miss_a_block(self):
        held.await_reading()
        self.listing = False
        self.extend(mine(self.tip, self.rivals_choice()))

    def reorganise(self, is_read=False):
        """A block goes, and with it the parents of transactions. It is too costly to come back."""
        fork, coins = self.tip, [self.free.pop(), self.free.pop()]
        lost = [self.make(coins[:1]), self.make(coins[1:], note=b"\xae" * 250)]
        self.extend(mine(fork, lost))
        self.send([self.make(tx.coins) for tx in lost])
        held.await_reading()
        self.listing = None if is_read else False
        first = mine(fork, [self.make(coins[:1])], tag=1)
        self.extend(first, mine(first))

    def reorganise_and_read(self):
        self.reorganise(is_read=True)

    def replace_transactions(self):
        """The node lists both the old and the new, as a list made during a replacement may."""
        spends = [tx.spends[0] for tx in self.mempool() if tx.spends[0] in self.tip.coins]
        for coin in random.sample(spends, 4):
            tx = self.make([coin], min(100_000, coin.value // 2))
            self.ghosts[tx.id] = tx

    def restart_bridge(self, keeps_state=True):
        """The pool makes no call before the next block."""
        stop(self.bridge)
        keeps_state or shutil.rmtree(DIR / "state")
        self.bridge = start_pools_bridge()
        held.await_reading()

    def restart_bridge_without_state(self):
        self.restart_bridge(keeps_state=False)

    def restart_node(self):
        """It loses its mempool, and has its blocks back from the test and the bridge."""
        stop(self.node)
        self.node, lost = node(NODE), [self.tip]
        while lost[-1].height > 1:
            lost.append(lost[-1].parent)
        give(NODE, lost[::-1])
        self.reach(self.tip)
        self.find_free_coins()
        self.add_traffic(self.tip.next_time() + 60)


def start_pools_bridge():
    flags = "--key", DIR / "net/pool.key", "--rpc", BRIDGE, "--state", DIR / "state"
    return start_bridge(*flags, *node_rpc(9101), "--instant-templates")


SPECIALS = [
    World.overfill_weight,
    World.overfill_sigops_in_outputs,
    World.overfill_sigops_in_scripts,
    World.overfill_sigops_in_witnesses,
    World.trail_a_block,
    World.miss_a_block,
    World.reorganise,
    World.reorganise_and_read,
]
UPSETS = [
    World.replace_transactions,
    World.restart_bridge,
    World.restart_bridge_without_state,
    World.restart_node,
]
if "UPSETS" in os.environ:
    SPECIALS = UPSETS


def play(special):
    """Returns the instant template, once bcoin has accepted the block mined on it."""
    while (world.tip.height + 6) % 150 < 7:  # There is none at a halving.
        world.extend(mine(world.tip))
    world.find_free_coins()
    world.add_traffic(seconds := world.tip.next_time())
    if special:
        special(world)
    held.await_reading() if world.listing is not False else None
    rival = mine(world.tip, world.rivals_choice(), None if special else seconds)
    held.may_validate.clear()
    assert save([rival]).returncode == 0
    assert until(lambda: call(BRIDGE, "getbestblockhash") == rival.hash, 10)
    job = template(BRIDGE)
    assert call(NODE, "getbestblockhash") == rival.parent.hash and job["height"] == rival.height + 1
    held.may_validate.set()
    world.reach(rival)
    block = mine(rival, [world.made[each["txid"]] for each in job["transactions"]], job=job)
    if answer := call(NODE, "submitblock", block.raw.hex()):
        verdict(False, f"bcoin says {answer} at height {block.height}, with seed {SEED}")
    assert call(NODE, "getbestblockhash") == block.hash
    world.ghosts, world.hidden, world.listing = {}, set(), None
    world.extend(block)
    return job


init()
validators = [ForkingNode(i) for i in range(2)]
relay(0)
relay(1)
bcoin = node(NODE)
held, blocks = HeldNode(9101, NODE), funded_chain(1000)
give(NODE, blocks)
assert ready() and save(blocks).returncode == 0
world, seen = World(blocks[-1], start_pools_bridge(), bcoin), Counter()
held.change = world.change
world.reach(world.tip)
for turn in range(COUNT):
    special = SPECIALS[turn // 2 % len(SPECIALS)] if turn % 2 else None
    txs = play(special)["transactions"]
    seen.update(transactions=len(txs), children=sum(bool(tx["depends"]) for tx in txs))
    seen.update(empty=not txs, after_unread_fork=special is World.reorganise)
verdict(
    seen["empty"] == seen["after_unread_fork"] and seen["children"] > COUNT,
    f"bcoin accepted {COUNT} blocks: {dict(seen)}",
)
