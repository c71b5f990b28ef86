#!/usr/bin/python3
"""Two blocks come in a row, and the node takes 4.4 s for each. Once the pool has been lent a tip,
no call or notice may name a lower one until the node has had 5 s for that block: not on other
terms, and not at a second bridge. With RESTART=1 the bridge is killed during the first loan, and
the calls are waiting when it is back.
"""
# Variant: RESTART=1
import http.client
import os
import threading
import time

from kit.bridges import call, save, start_bridge, stop
from kit.chain import empty_chain
from kit.harness import DIR, init, ready, relay, until, verdict
from kit.pools import FullerNode, subscribe, template, thread

NODE_S, LOAN_S = 4.4, 5
blocks, answers, begun = empty_chain(3), [], {}
heights, one_at_a_time = {block.hash: block.height for block in blocks}, threading.Lock()


class SlowNode(FullerNode):
    def submit(self, header):
        with one_at_a_time:
            if header[4:36][::-1].hex() == self.chain[-1] and len(self.chain) > 1:
                time.sleep(NODE_S)
                begun[len(self.chain) + 1] = time.monotonic()
            return super().submit(header)


def start(port, **more):
    flags = "--listen", port - 1, "--rpc", port, "--zmq", port + 1, "--state", DIR / f"state-{port}"
    return start_bridge(*flags, *node.flags, "--instant-templates", label=f"bridge-{port}", **more)


def poll(port, ids={}):
    job = template(port, longpollid=ids.get(port, "0" * 72))
    ids[port] = job["longpollid"]
    return job["height"] - 1


KINDS = {
    "template": lambda port: template(port)["height"] - 1,
    "long poll": poll,
    "getbestblockhash": lambda port: heights[call(port, "getbestblockhash")],
    "getblockcount": lambda port: call(port, "getblockcount"),
    "getmininginfo": lambda port: call(port, "getmininginfo")["blocks"],
    "other terms": lambda port: template(port, rules=["segwit", "other"])["height"] - 1,
}


def keep_asking(kind, port):
    while True:
        try:
            asked, height = time.monotonic(), KINDS[kind](port)
            answers.append((f"{kind} at {port}", height, asked, time.monotonic()))
            time.sleep(0.05)
        except (OSError, http.client.HTTPException):
            time.sleep(0.002)


def on_notice(topic, body):
    if topic == "hashblock":
        notices.append(heights[body.hex()])


init()
relay(0)
relay(1)
assert ready() and save(blocks[:1]).returncode == 0
node, notices = SlowNode(9000, blocks), []
first, _ = start(8404), start(8414)
assert until(lambda: template(8404)["height"] == 2, 10)
subscribe(8405, on_notice)
begun[2] = time.monotonic()
thread(save, blocks[1:2])
assert until(lambda: template(8404)["height"] == 3, 10)
answers.append(("the first loan", 2, begun[2], time.monotonic()))
assert save(blocks[2:]).returncode == 0
if "RESTART" in os.environ:
    stop(first)
for kind in KINDS:
    for port in 8404, 8414:
        thread(keep_asking, kind, port)
if "RESTART" in os.environ:
    start(8404)
    subscribe(8405, on_notice)
assert until(lambda: len(node.chain) == 4, 30)
assert until(lambda: len({kind for kind, height, *_ in answers if height == 3}) == 12, 10), answers

told = {h: min(end for _, height, _, end in answers if height >= h) for h in (2, 3)}
fallen = {
    f"{kind} gave {height} after {lent}"
    for kind, height, asked, end in answers
    for lent in told
    if height < lent and told[lent] < asked and end < begun[lent] + LOAN_S
}
verdict(not fallen and notices == sorted(notices), f"{sorted(fallen)}; notices of {notices}")
