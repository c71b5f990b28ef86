#!/usr/bin/python3
"""When the node has the block of an instant template, the topics are published again. Behind the
package's haproxy.cfg, that must also hold long after the first bridge has been restarted. The pool
asks for work at each notice, subscribes again when it is hung up on, and polls for the tip, as that
file demands. Within 10 s of the node taking a rival's block, it must have the node's template.

With --control no bridge is restarted.
"""
import shutil
import time

from kit import chain
from kit.bridges import call, save, start_bridge, stop
from kit.harness import CONTROL, DIR, init, ready, relay, start, until, verdict
from kit.pools import MiningNode, background, subscribe, template, work_of

node, jobs, notices, blocks = MiningNode(8332), [], [], chain.empty_chain(2)


def run_bridge(site, port):
    flags = "--key", DIR / "net/pool.key", "--site", site, "--listen", port, "--rpc", port + 1
    flags += "--zmq", port + 2, "--metrics", port + 3, "--state", DIR / site
    return start_bridge(*flags, *node.flags, "--instant-templates", label=site)


def on_notice(topic, _):
    if topic == "hashblock":
        notices.append(time.monotonic())
        jobs.append(template(8404))


def stay_subscribed():
    while True:
        try:
            subscribe(8405, on_notice).join()
        except (OSError, AssertionError):
            time.sleep(0.1)


def poll():
    while True:
        tip = call(8404, "getbestblockhash")
        if not jobs or tip != jobs[-1]["previousblockhash"]:
            jobs.append(template(8404))
        time.sleep(0.1)


init()
relay(0)
relay(1)
assert ready() and save(blocks[:1]).returncode == 0
first, _ = run_bridge("a", 8413), run_bridge("b", 8423)
start("proxy", shutil.which("haproxy"), "-f", "packaging/pools/haproxy.cfg")
time.sleep(1)
background(stay_subscribed)
time.sleep(1)
if not CONTROL:
    stop(first)
    time.sleep(2)
    run_bridge("a", 8413)
time.sleep(10)
background(poll)
assert until(lambda: jobs, 5)
notices.clear()
node.may_validate.clear()
assert save(blocks[1:]).returncode == 0
assert until(lambda: work_of(jobs[-1]) == (blocks[1].hash, "empty"), 3)
time.sleep(1)
node.may_validate.set()
until(lambda: work_of(jobs[-1])[1] == "full", 10)
assert node.chain[-1] == blocks[1].hash and notices
verdict(
    work_of(jobs[-1]) == (blocks[1].hash, "full"),
    f"the node has the block, {len(notices)} notices of it came, and the pool's last template is"
    f" {work_of(jobs[-1])[1]}",
)
