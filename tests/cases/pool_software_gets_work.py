#!/usr/bin/python3
"""However pool software asks for work, a notice never gets it the old template. With instant
templates it has an empty one while its node validates, and the node's as soon as it will take it.

The ways: long polls; ckpool, by ZeroMQ or by polling for the best hash; DATUM, which asks on a hook
and sleeps if it gets the old template; and NOMP, which polls for templates.
"""
# Variant: INSTANT=1
import os
import time

from kit.bridges import call, save
from kit.chain import empty_chain
from kit.harness import DIR, bridge, until, verdict
from kit.pools import MiningNode, long_poll, subscribe, template, thread, work_of

INSTANT = "INSTANT" in os.environ
CAPABILITIES = ["coinbasetxn", "workid", "coinbase/append"]
node, notices = MiningNode(9000), DIR / "notices"
notices.touch()
flags = "--zmq", 8405, "--on-header", f"echo >>{notices}"
bridge(*node.flags, *flags, *["--instant-templates"] * INSTANT)
jobs = {way: [] for way in ["long poll", "ckpool, ZeroMQ", "ckpool, polling", "DATUM", "NOMP"]}


def ask(way, **terms):
    jobs[way].append(work_of(template(8404, **terms)))


def repeat(step):
    try:
        while True:
            step()
            time.sleep(0.02)
    except OSError:
        pass  # The case is over.


def ckpool():
    if call(8404, "getbestblockhash") != jobs["ckpool, polling"][-1][0]:
        ask("ckpool, polling", capabilities=CAPABILITIES)


def datum():
    if len(notices.read_text()) >= len(jobs["DATUM"]):
        ask("DATUM")


def nomp():
    job = work_of(template(8404, capabilities=CAPABILITIES))
    if job[0] != jobs["NOMP"][-1][0]:
        jobs["NOMP"].append(job)


subscribe(
    8405,
    lambda topic, _: topic == "hashblock" and ask("ckpool, ZeroMQ", capabilities=CAPABILITIES),
)
long_poll(8404, lambda job: jobs["long poll"].append(work_of(job)))
for way in list(jobs)[1:]:
    ask(way)
for step in ckpool, datum, nomp:
    thread(repeat, step)
expected = {way: list(jobs[way]) for way in jobs}


def expect(block, kind, ways):
    for way in ways:
        expected[way].append((block.hash, kind))
    until(lambda: jobs == expected, 3)
    time.sleep(0.2)
    if jobs != expected:
        verdict(False, f"at height {block.height} they have {jobs}, not {expected}")


for block in empty_chain(3):
    node.may_validate.clear()
    thread(save, [block])
    assert until(lambda: block.hash in node.given, 20)
    expect(block, "empty", jobs if INSTANT else [])
    node.may_validate.set()
    expect(block, "full", ["long poll", "ckpool, ZeroMQ"] if INSTANT else jobs)
verdict(work_of(template(8404)) == (block.hash, "full"), "each had the right work at each step")
