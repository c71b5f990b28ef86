#!/usr/bin/python3
"""Every relay must show who has lost the relays and by which route, within 30 s, through a restart
and a lost disk, and until it is over. It must also show whom a block reached late. A pool's hidden
address must appear in none of that.

With --control nobody is cut off, and the restarts and a node's stop must raise nothing.
"""
import json
import shutil
import time

from kit import chain
from kit.harness import CONTROL, DIR, init, ready, relay, settings, sh, verdict
from kit.neighbours import RELAYS, cut, heal, padded
from kit.operators import command, home, save, soon, stop
from kit.wire import follow


def ask(i, *words):
    return json.loads(command(i, *words, "--json").stdout or "{}")


def incidents(i):
    return ask(i, "incidents").get("incidents", [])


def routes(i):
    lasting = [each for each in incidents(i) if each["until_ms"] is None]
    return {(n["prefix"], n["asn"]): n["route"] for each in lasting for n in each["networks"]}


init(2)
(DIR / "pfx2as").write_text("".join(f"127.{n}.0.0 16 {64500 + n}\n" for n in range(9)))
for i in range(2):
    lines = f'prefix_to_as = "{DIR}/pfx2as"\n'
    lines += f"on_incident = 'echo $TESSERA_EVENT $TESSERA_NODES >>{DIR}/hook-{i}'\n"
    settings(i).write_text(lines + settings(i).read_text())
running = [relay(0), relay(1)]
assert ready(20)
key = "--key", DIR / "net/pool.key"
old = chain.empty_chain(3)
save(old, *key)
follow("server", "--bind", "127.1.0.1", "--serve", "127.1.0.1:8405")
site = *key, "--site", "fra"
named = "--neighbour", "127.1.0.1:8405"
clients = {
    "dependant": ("--bind", "127.2.0.1", *named),
    "one-way": ("--bind", "127.3.0.1", *named),
    "silent": ("--bind", "127.4.0.2", "--relays-only"),
    "pool": ("--bind", "127.4.0.1", "--relays-only", "--hidden-bind", "127.8.0.1", *site),
    "leaver": ("--bind", "127.4.0.3"),
}
started = {label: follow(label, *flags) for label, flags in clients.items()}
assert soon(lambda: ask(0, "status", "--all")["clients"]["node"]["relay"] == 6, 30)
stop(started["leaver"])
if not CONTROL:
    for address in "127.2.0.1", "127.4.0.1", "127.4.0.2":
        cut(address, RELAYS)
    sh(f"nft add element ip t cuts '{{ 127.3.0.1 . {RELAYS}, 127.1.0.1 . 127.3.0.1 }}'")
began = time.monotonic()
block = padded(old[-1], 10_000)
save([block], *key)
expected = {
    ("127.2.0.0/16", 64502): "neighbours",
    ("127.3.0.0/16", 64503): "one_way",
    ("127.4.0.0/16", 64504): "none",
}
seen = soon(lambda: routes(0) == routes(1) == expected, began + 30 - time.monotonic())
print(f"after {time.monotonic() - began:.0f} s:", command(1, "incidents").stdout)
if not CONTROL and not seen:
    verdict(False, f"the relays show {routes(0)} and {routes(1)}")

for process in running:
    stop(process)
shutil.rmtree(home(1) / "data")
running = [relay(0), relay(1)]
assert ready(30)
if CONTROL:
    time.sleep(25)
    verdict(not incidents(0) and not incidents(1), f"incidents: {incidents(0)} {incidents(1)}")
if not soon(lambda: routes(0) == routes(1) == expected, 30):
    verdict(False, f"after their restart the relays show {routes(0)} and {routes(1)}")

# The restart has ended the dependant's pass, so its report of this block has only a voucher.
later = padded(block, 10_000)
save([later], *key)
if not soon(lambda: ask(0, "block", later.hash).get("clients", {}).get("reports") == 4, 30):
    verdict(False, f"not four reports: {ask(0, 'block', later.hash)}")

heal()
ended = soon(lambda: not routes(0) and not routes(1), 60)
soon(lambda: ask(1, "block", block.hash).get("late_networks"), 20)
told = ask(1, "block", block.hash)
report = ask(1, "report", "--since", "1h", "--html", DIR / "report.html")
found = {
    "ended": ended,
    "incidents": [(e["nodes"], e["pools"], e["mining_percent"]) for e in report["incidents"]],
    "hook": soon(lambda: (DIR / "hook-0").read_text().split()[::2] == ["begin", "end"], 10),
    "site": [each["site"] for each in report["incidents"][0]["sites"]] == ["fra"],
    "miner": told["pool"],
    "late": "127.4.0.0/16" in [each["prefix"] for each in told["late_networks"]],
    "P2 missed": report["p2_percent"] < 100,
    "hidden": "127.8." not in json.dumps(report) + (DIR / "report.html").read_text(),
    "watched": "'127.4.0.0/16':" in command(1, "watchlist").stdout,
}
wanted = dict.fromkeys(found, True) | {"incidents": [(3, ["pool-0"], 100)], "miner": "pool-0"}
verdict(found == wanted, found)
