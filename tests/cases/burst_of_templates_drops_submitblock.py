#!/usr/bin/python3
"""No call that moves is closed. A stratum server sends a `submitblock` of 0.9 MB at an even pace.
Meanwhile a rival's block ends the long polls of 48 others, each with a template of 1 MB of
transactions. That call must be answered, the node given its block, and each template come whole.

With FULL=1 there are 127 others, and 3.8 MB of transactions. With --control there are 16.
"""
# Variant: FULL=1
import http.client
import json
import os
import select
import socket
import time

from kit import chain
from kit.bridges import save, start_bridge
from kit.harness import CONTROL, blocks, init, ready, relay, rpc_body, sha2, until, verdict
from kit.lending import BRIDGE, NODE, MempoolRpc
from kit.mempool_node import metric
from kit.pools import TERMS, template

FULL = "FULL" in os.environ
CALLERS, COUNT = 16 if CONTROL else 127 if FULL else 48, 4000
NOTE = b"\x6a" + bytes(850 if FULL else 160)
node, tip = MempoolRpc(NODE, COUNT, NOTE), chain.mine(chain.GENESIS)
init(max_block_weight=0)
relay(0)
relay(1)
assert ready() and save([tip]).returncode == 0
start_bridge(*node.flags, "--rpc", BRIDGE, "--metrics", 8406, "--instant-templates")
assert until(lambda: metric("127.0.0.1:8406", "template_candidates") == COUNT, 30)
assert until(lambda: node.chain[-1] == tip.hash, 10)

terms = {**TERMS, "longpollid": template(BRIDGE)["longpollid"]}
polls = [http.client.HTTPConnection("127.0.0.1", BRIDGE, timeout=60) for _ in range(CALLERS)]
for each in polls:
    text = json.dumps({"id": 1, "method": "getblocktemplate", "params": [terms]})
    each.request("POST", "/", text, {"Authorization": "Basic eDpzZWNyZXQ="})
_, (_, raw) = blocks(900_000, 2)
start = raw[:4] + bytes.fromhex(tip.hash)[::-1] + raw[36:76]
header = next(h for n in range(999) if chain.has_work(h := start + chain.u32(n)))
own, body = sha2(header)[::-1].hex(), rpc_body(header + raw[80:]).encode()
rival, half = chain.mine(tip), len(body) // 2


def is_whole(poll):
    try:
        answer = poll.getresponse().read()
    except (OSError, http.client.HTTPException):
        return False
    sizes.append(len(answer))
    return rival.hash.encode() in answer[-2000:] or rival.hash.encode() in answer[:2000]


link, sizes = socket.create_connection(("127.0.0.1", BRIDGE), timeout=60), []
node.may_validate.clear()
try:
    link.sendall(b"POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % len(body) + body[:half])
    assert save([rival]).returncode == 0
    assert select.select([each.sock for each in polls], [], [], 20)[0]
    for sent in range(half, len(body), 8000):
        link.sendall(body[sent : sent + 8000])
        time.sleep(0.008)
except OSError as error:
    print("the submitblock has ended:", error)
node.may_validate.set()
whole = sum(map(is_whole, polls))
try:
    reply = http.client.HTTPResponse(link)
    reply.begin()
    answer = json.load(reply)
except (OSError, http.client.HTTPException) as error:
    answer = {"error": repr(error)}
is_given = until(lambda: own in node.given, 20)
assert max(sizes, default=0) > COUNT * 2 * len(NOTE)
verdict(
    answer["error"] is None and is_given and whole == CALLERS,
    f"the call got {answer}, the node {'has' if is_given else 'lacks'} the block, and {whole} of"
    f" {CALLERS} templates of up to {max(sizes)} bytes came whole",
)
