#!/usr/bin/python3
"""check.py OUT [N]: prints what was checked, and N findings of each rule. Exit 1 if one broke."""
import collections
import json
import sys
from pathlib import Path

from checker.bridges import check_bridge
from checker.client import Client
from checker.delivery import check_cuts, check_delivery
from checker.exchanges import check_exchanges
from checker.history import History, load
from checker.machines import check_machines, count_faults
from checker.mesh import Mesh
from checker.output import check_output
from checker.reach import Reach
from checker.relays import check_relays
from checker.submissions import check_submissions


def check(lines):
    history = History(lines)
    reach = Reach(history)
    mesh = Mesh(history, reach)
    clients = [Client(history, reach, mesh, who) for who in history.roles]
    history.counts["blocks"] = len(history.of("mined"))
    history.counts["invalid blocks"] = sum(not line["valid"] for line in history.of("mined"))
    history.counts["side blocks"] = len(set(mesh.new) - mesh.main)
    count_faults(history)
    check_machines(history)
    check_relays(history, reach, mesh)
    check_cuts(history, reach, mesh, clients)
    check_exchanges(history, mesh, clients)
    for client in clients:
        check_submissions(history, reach, mesh, client)
        check_output(history, mesh, client)
        check_delivery(history, reach, mesh, client)
        if client.is_bridge:
            check_bridge(history, mesh, client)
    return history


def report(history, most):
    print("checked:", json.dumps({name: round(n) for name, n in (+history.counts).items()}))
    broken = collections.Counter(finding.rule for finding in history.found)
    for rule in sorted(broken, key=lambda rule: rule.name):
        print(f"{rule.name}: {rule.value}")
        found = sorted((f for f in history.found if f.rule is rule), key=lambda f: f.time)
        earliest = {(f.who, f.time // 10): f for f in reversed(found)}
        for each in sorted(earliest.values(), key=lambda f: f.time)[:most]:
            role = " ".join(history.roles.get(each.who, []))
            print(
                f"  {each.who} [{role}] at {each.time:.1f}:",
                each.text,
                *history.circumstances(each),
            )
    print("broken:", json.dumps({rule.name: count for rule, count in broken.items()}))


if __name__ == "__main__":
    checked = check(load(Path(sys.argv[1])))
    report(checked, int(sys.argv[2]) if sys.argv[2:] else 5)
    sys.exit(bool(checked.found))
