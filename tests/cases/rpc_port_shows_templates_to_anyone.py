#!/usr/bin/python3
"""No caller of `--rpc` gets more than the node would give it, `submitblock` aside. The bridge has
no password of its own, and both nodes have one. Strangers ask in every way while the pool has work
from a node, and again while it has an instant template.
"""
import base64
import http.client
import json

from kit.bridges import call, credentials, save
from kit.chain import empty_chain
from kit.harness import GENESIS, bridge, rpc_body, until, verdict
from kit.pools import TERMS, FullerNode, template, work_of

blocks = empty_chain(2)
nodes = [FullerNode(port, blocks, "x:secret") for port in (9000, 9001)]
flags = "--node-rpc-credentials", credentials(), "--instant-templates"
bridge(*nodes[0].flags, *nodes[1].flags, *flags)


def basic(password):
    return {"Authorization": "Basic " + base64.b64encode(password).decode()}


def ask(body, headers):
    link = http.client.HTTPConnection("127.0.0.1", 8404, timeout=20)
    link.request("POST", "/", body, headers)
    text = link.getresponse().read()
    answers = json.loads(text) if text[:1] in b"[{" else []
    return [each["result"] for each in (answers if isinstance(answers, list) else [answers])]


def leaks(some):
    calls = [{"id": 1, "method": method, "params": params} for method, params in some]
    page = {**basic(b"x:secret"), "Origin": "http://page.invalid"}
    return [
        (list(headers), str(result)[:40])
        for headers in (page, {}, basic(b"x:wrong"))
        for body in (calls, *calls)
        for result in ask(json.dumps(body), headers)
        if result is not None
    ]


CALLS = [("getblocktemplate", [TERMS]), ("getbestblockhash", []), ("getblockcount", [])]
assert work_of(template(8404)) == (GENESIS, "full")
found = leaks([*CALLS, ("getblocktemplate", [{**TERMS, "longpollid": "old"}])])
found += leaks([("getrawtransaction", [GENESIS])])

for node in nodes:
    node.may_validate.clear()
assert save(blocks[:1]).returncode == 0
assert until(lambda: work_of(template(8404)) == (blocks[0].hash, "empty"), 10)
assert call(8404, "getbestblockhash") == blocks[0].hash
found += leaks(CALLS)
for node in nodes:
    node.may_validate.set()
assert ask(rpc_body(blocks[1].raw), {}) == [None]
verdict(not found, f"strangers got {len(found)} answers: {found[:4]}")
