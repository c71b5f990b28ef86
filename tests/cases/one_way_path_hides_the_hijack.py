#!/usr/bin/python3
"""A client that reaches the relays only through a carrier must say that they do not answer it."""
import json

from kit.harness import DIR, events, run, sh, state, until, verdict
from kit.neighbours import RELAYS, relays
from kit.wire import follow


def status(*flags):
    return run("tessera-client", "status", "--state", DIR / "state", *flags).stdout


relays()
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 20)
follow("client", "--bind", "127.0.2.1", "--state", DIR / "state")
assert until(lambda: "answers: yes" in status() and "reason" not in status(), 60)
sh(f"nft add element ip t cuts '{{ 127.0.2.1 . {RELAYS}, 127.0.1.1 . 127.0.2.1 }}'")
assert until(lambda: events("client", "route")[-1]["via"] == "one_way", 30)


def tells():
    report = json.loads(status("--json"))
    return (
        [each["kind"] for each in report["troubles"]] == ["address"]
        and all(r.get("reason") == "no_answer" and not r["reachable"] for r in report["relays"])
        and "reached only through: 127.0.1.1:8405" in status()
    )


verdict(until(tells, 20), status())
