"""Pools whose bridges give instant templates, beside a real bcoin or a stand-in with a mempool."""
from kit.bridges import call, give, node, node_rpc, save, start_bridge
from kit.free_coins import Coin, Tx, funded_chain, mine
from kit.harness import DIR, init, ready, relay, sha2, until
from kit.held_node import HeldNode
from kit.mock_node import ForkingNode
from kit.pools import MiningNode, template

NODE, HELD, BRIDGE = 9100, 9101, 8404


class Pool:
    """The way to its node holds a rival's block back, as a node that validates does."""

    def __init__(self, coins=100, early=None):
        """`early` is called when the bridge runs, and the chain has ten blocks."""
        init()
        for i in range(2):
            ForkingNode(i)
            relay(i)
        node(NODE)
        self.held, blocks = HeldNode(HELD, NODE), funded_chain(coins)
        give(NODE, blocks[:10])
        assert ready() and save(blocks[:10]).returncode == 0
        flags = "--key", DIR / "net/pool.key", "--rpc", BRIDGE, "--metrics", 8406
        self.bridge = start_bridge(*flags, *node_rpc(HELD), "--instant-templates")
        if early:
            early()
        give(NODE, blocks[10:])
        assert save(blocks[10:]).returncode == 0
        self.reach(blocks[-1])
        self.coins = list(self.tip.coins)

    def reach(self, block):
        self.tip = block
        assert until(lambda: template(BRIDGE).get("longpollid", "")[:64] == block.hash, 30)

    def send(self, txs):
        for tx in txs:
            call(NODE, "sendrawtransaction", tx.raw.hex())
        assert until(lambda: {tx.id for tx in txs} <= set(call(NODE, "getrawmempool")), 30)

    def on_rivals_block(self, ask):
        """Returns what `ask` gets while the bridge has an empty rival's block and the node not."""
        rival = mine(self.tip)
        self.held.may_validate.clear()
        assert save([rival]).returncode == 0
        assert until(lambda: call(BRIDGE, "getbestblockhash") == rival.hash, 10)
        answer = ask()
        assert call(NODE, "getbestblockhash") == rival.parent.hash
        self.held.may_validate.set()
        self.reach(rival)
        return answer


class MempoolRpc(MiningNode):
    """A stand-in with so many transactions, the best first. It states fees as Bitcoin Core does."""

    takes_batches, lists_deltas = True, False

    def __init__(self, port, count, note=b"", password=None):
        coins = [Coin(sha2(b"%d" % i), 0, 10**6) for i in range(count)]
        made = [Tx([coin], 100_000 - i, note=note) for i, coin in enumerate(coins)]
        self.mempool, self.deltas = {tx.id: tx for tx in made}, {}
        super().__init__(port, password)

    def answer(self, method, params):
        if method == "getrawmempool":
            return list(self.mempool), None
        if method == "getrawtransaction":
            return self.mempool[params[0]].raw.hex(), None
        if method == "prioritisetransaction":
            self.deltas[params[0]] = params[2]
            return True, None
        if method == "getprioritisedtransactions" and self.lists_deltas:
            return {txid: {"fee_delta": delta} for txid, delta in list(self.deltas.items())}, None
        if method != "getmempoolentry":
            return super().answer(method, params)
        tx = self.mempool[params[0]]
        fees = {
            "base": tx.fee / 10**8,
            "modified": (tx.fee + self.deltas.get(tx.id, 0)) / 10**8,
        }
        return {"vsize": (tx.weight + 3) // 4, "fees": fees}, None


def txids(job):
    return [each["txid"] for each in job["transactions"]]
