#!/usr/bin/python3
"""Behind the package's haproxy.cfg, a pool outlives a bridge that is killed, or with HOW=SIGSTOP
frozen. At that moment it submits a block of 3 MB, once, and a long poll is open. The block must be
saved, and the pool must have work on it, by long poll and by polling. Then a rival's block must
bring a notice. A payment that the bridge may have passed on is not repeated.

With BUSY=1 the node answers nothing from the failure on, until the pool has that work.
"""
# Variant: HOW=SIGSTOP
# Variant: BUSY=1
import os
import shutil
import signal
import time

from kit.bridges import call, credentials, post, relay_height, start_bridge
from kit.harness import DIR, blocks, init, ready, relay, start, submit, until, verdict
from kit.pools import MiningNode, background, long_poll, subscribe

HOW, IN_TIME_S = signal.Signals[os.environ.get("HOW", "SIGKILL")], 2
(own, own_raw), (rival, rival_raw) = blocks(3_000_000, 2)
payments, work, notices = [], {}, []


class Node(MiningNode):
    def answer(self, method, params):
        if method == "sendmany":
            payments.append(params)
            time.sleep(60)
        return super().answer(method, params)


node = Node(8332)
init(max_block_weight=0)
relay(0)
relay(1)
assert ready()
bridges = []
for site, port in ("a", 8413), ("b", 8423):
    flags = "--key", DIR / "net/pool.key", "--site", site, "--listen", port, "--rpc", port + 1
    flags += "--zmq", port + 2, "--metrics", port + 3, "--instant-templates"
    flags += ("--node-rpc-credentials", credentials()) * ("BUSY" in os.environ)
    bridges.append(start_bridge(*flags, *node.flags, label=site))
start("proxy", shutil.which("haproxy"), "-f", "packaging/pools/haproxy.cfg")
time.sleep(1)


def poll():
    while True:
        work.setdefault(("poll", call(8404, "getbestblockhash")), time.monotonic())
        time.sleep(0.1)


long_poll(8404, lambda job: work.setdefault(("long", job["previousblockhash"]), time.monotonic()))
background(poll)
background(post, 8404, '{"id":"getblock","method":"sendmany","params":["getblockcount"]}')
assert until(lambda: payments, 5)

if "BUSY" in os.environ:
    node.may_answer.clear()
os.killpg(bridges[0].pid, HOW)
failed = time.monotonic()
answer = call(8404, "submitblock", own_raw.hex())
until(lambda: ("long", own) in work and ("poll", own) in work, 10)
waits = [round(work.get((way, own), failed + 99) - failed, 2) for way in ("long", "poll")]
node.may_answer.set()
assert until(lambda: relay_height(0) == relay_height(1) == 1, 10)

subscribe(8405, lambda topic, body: topic == "hashblock" and notices.append(body.hex()))
assert submit(rival_raw).returncode == 0
verdict(
    answer is None
    and max(waits) < IN_TIME_S
    and until(lambda: rival in notices, 5)
    and len(payments) == 1,
    f"submitblock got {answer}, work came after {waits} s, the node got {len(payments)} payments",
)
