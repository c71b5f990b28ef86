#!/usr/bin/python3
"""Three nodes: the first has the tip but makes no template (Bitcoin Core's -9, no peers), the
second has the tip and is silent for 7 s, the third is syncing. One call must wait for the second,
and must not hammer the third. With --control the first two change places.
With --two there is no third, and the call must still wait.
"""
# Variant: --two
import sys
import time
from pathlib import Path

from kit.bridges import save
from kit.chain import empty_chain
from kit.harness import CONTROL, bridge, until, verdict
from kit.pools import MiningNode, after, template


class Lonely(MiningNode):
    def answer(self, method, params):
        if method == "getblocktemplate":
            return None, {"code": -9, "message": "Bitcoin Core is not connected!"}
        return super().answer(method, params)


class Syncing(MiningNode):
    def answer(self, method, params):
        if method == "getblocktemplate":
            return None, {"code": -10, "message": "Bitcoin Core is in initial sync"}
        return ("inconclusive", None) if method == "submitblock" else super().answer(method, params)


def connections_opened():
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


lonely, busy, spare = Lonely(9000), MiningNode(9001), Syncing(9002)
order = ([busy, lonely] if CONTROL else [lonely, busy]) + [spare] * ("--two" not in sys.argv)
bridge(*(flag for each in order for flag in each.flags))
assert save(empty_chain(5)).returncode == 0
assert until(lambda: template(8404).get("height") == 6, 10)
time.sleep(2)
busy.may_answer.clear()
after(7, busy.may_answer.set)
time.sleep(3.2)
before = connections_opened()
job = template(8404, timeout=30)
opened = connections_opened() - before
verdict(
    job.get("height") == 6 and opened < 100,
    f"the pool got {job.get('height', job)}; {opened} connections were opened",
)
