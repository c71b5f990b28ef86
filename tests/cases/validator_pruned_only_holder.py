#!/usr/bin/python3
"""Relay 0's node has pruned a block, and its one peer holds that with a witness nonce (P5).

In one run BIP 141 is in force, and the peer is honest. In the other it is not, and the peer lies.
A node that says when BIP 141 began must make relay 0 take the block in the first run only.

With --silent the node cannot say. Relay 0 then gets the same answers in both runs, so no rule is
right in both. It withholds the block, and names the setting that lets it trust the peer.
With --denied the same holds of a node that forbids the relay that call. With --trusted that is set.
"""
# Variant: --denied
# Variant: --silent
# Variant: --silent --trusted
import shutil
import sys

from kit.chain import empty_chain, mine
from kit.harness import DIR, NEVER, init, ready, relay, until, verdict
from kit.mock_node import PruningNode
from kit.operators import add_setting, height, save, send, soon, status, stop

DENIED = "--denied" in sys.argv
SILENT = DENIED or "--silent" in sys.argv
TRUSTED = "--trusted" in sys.argv


class OnlyACommitment(list):
    def __bool__(self):
        return True


class Node(PruningNode):
    denied = {"getdeploymentinfo"} if DENIED else set()
    first_height = 0
    said: set[str] = set()

    def answer(self, method, params):
        answer = super().answer(method, params)
        if method == "getdeploymentinfo" and not SILENT:
            deployments = {"segwit": {"type": "buried", "height": self.first_height}}
            answer = {"height": self.chain.index(params[0]), "deployments": deployments}, None
        self.said.add(str((method, params, answer)))
        return answer


def has_refused():
    if SILENT and not TRUSTED:
        return "trust_only_holder" in status(0)["held_back_because"] and not until(
            lambda: height(0) == 4, 3
        )
    return status(0)["events"]["slow"].get("bad_bodies", 0) > 0


init(witness_time=NEVER)
node, peers_node = Node(0), PruningNode(1)
if TRUSTED:
    add_setting(0, "trust_only_holder = true")
first = relay(0)
relay(1)
assert ready(20)
save(main := empty_chain(3))
stop(first)
block = mine(main[-1], OnlyACommitment())
assert until(lambda: height(1) == 4 or not send([block], timeout=1), 20)
node.chain.append(block.hash)
data = DIR / "net/relay-0/data"
shutil.copytree(data, DIR / "before", ignore=shutil.ignore_patterns("*.sock"))

taken, said = [], []
for node.first_height in (0, 100):
    node.said = set()
    process = relay(0)
    assert soon(lambda: height(0) == 4 or (height(0) == 3 and has_refused()), 20)
    taken.append(height(0) == 4)
    stop(process)
    said.append(node.said)
    shutil.rmtree(data)
    shutil.copytree(DIR / "before", data)
alike = said[0] == said[1]
verdict(
    taken == ([TRUSTED] * 2 if SILENT else [True, False]) and alike == SILENT,
    f"{taken=}; the node's answers: {alike=}",
)
