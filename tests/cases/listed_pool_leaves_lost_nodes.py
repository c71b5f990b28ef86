#!/usr/bin/python3
"""An incident is clients that lost the relays. A new pool runs three clients, as nodes until its
key is listed (roster.md). Listing it must raise no incident, and make no block count as late.

With --control the key is listed before the clients start.
"""
import json
import time

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, events, ready, relay, start, verdict
from kit.operators import command, edit, keygen, network, publish, save, soon


def list_it():
    edit(ROSTER, "add-pool", "--pool", "newcomer", "--key", key)
    publish(0, range(3))


network(3, signed=True)
for i in range(3):
    relay(i)
assert ready(20, 3)
key = keygen(DIR / "new.key")
if CONTROL:
    list_it()
for site in "abc":
    flags = "--roster", ROSTER, "--key", DIR / "new.key", "--site", site
    start(site, "tessera-client", "follow", *flags)
first, second = chain.empty_chain(2)
save([first])
assert soon(lambda: all(events(site, "tip") for site in "abc"), 40)
time.sleep(10)
if not CONTROL:
    list_it()
time.sleep(60)
save([second])
assert soon(lambda: all(events(site, "tip")[-1]["hash"] == second.hash for site in "abc"), 3)
time.sleep(12)
report = json.loads(command(0, "report", "--json").stdout)
lasting = [(each["nodes"], each["until_ms"]) for each in report["incidents"]]
verdict(
    not lasting and report["p2_percent"] == 100,
    f"every client had each block at once; incidents (nodes, until): {lasting};"
    f" in time: {report['p2_percent']}%",
)
