#!/usr/bin/python3
"""An instant template does not wait for the relays' disks. Everything else does.

Both relays validate a block, and their syncs hang. The pool must have work on it, while nothing is
announced, saved or given to its node. Then the power fails, and both disks lack the block. The
relays must come back by themselves, and the pool must end up on a rival of that block.
"""
import shutil
import signal
import time

from kit import chain
from kit.bridges import save, start_bridge
from kit.disks import SLOW, slow_syncs
from kit.harness import DIR, init, output, ready, relay, until, verdict
from kit.pools import MiningNode, long_poll, work_of
from kit.stores import data, height, stop

init()
env = slow_syncs(60)
relays = [relay(i, env=env) for i in range(2)]
assert ready()
node, jobs = MiningNode(9000), []
start_bridge("--key", DIR / "net/pool.key", "--rpc", 8404, *node.flags, "--instant-templates")
long_poll(8404, lambda job: jobs.append(work_of(job)))
first, lost = chain.empty_chain(2)
assert save([first]).returncode == 0 and until(lambda: jobs[-1] == (first.hash, "full"), 10)

time.sleep(1)  # The floor is copied after the announcement.
SLOW.touch()
for i in range(2):
    shutil.copytree(
        data(i).parent, DIR / f"disks-{i}", ignore=shutil.ignore_patterns("*.sock", ".*")
    )
assert save([lost], timeout=2).returncode != 0
assert until(lambda: (lost.hash, "empty") in jobs, 10), jobs
assert lost.hash not in node.given and f"tip {lost.hash}" not in output("bridge")
assert height(0) == height(1) == 1

for i, process in enumerate(relays):
    stop(process, i, signal.SIGKILL)
    shutil.rmtree(folder := data(i).parent)
    (DIR / f"disks-{i}").rename(folder)
SLOW.unlink()
relay(0)
relay(1)
assert ready(20) and height(0) == height(1) == 1
assert until(lambda: jobs[-1] == (first.hash, "full"), 10), jobs
rival = chain.mine(first, tag=1)
assert save([rival]).returncode == 0
verdict(until(lambda: jobs[-1] == (rival.hash, "full"), 10), f"the pool had {jobs}")
