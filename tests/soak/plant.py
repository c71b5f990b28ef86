#!/usr/bin/python3
"""plant.py OUT: plants a fault for each rule in a copy of a record, which that rule must find.

The record must be of the run that `all` calls `power`.
"""
import copy
import sys
from pathlib import Path

from check import check
from checker.history import load
from checker.rules import Rule

# In the default mix.
STEADY, FULL_NODE, ORDERED, HIDDEN, HOOKED, BRIDGE = "c0", "c1", "c3", "c4", "c8", "c9"


def _is_lent(job):
    return job["longpollid"] != job["previousblockhash"]


class Forgery:
    """`last` is the last block, which is mined once all faults are over."""

    def __init__(self, lines):
        self.lines = copy.deepcopy(lines)
        self.last, self.invalid = self.one(k="mined"), self.all(k="mined", valid=False)[0]["hash"]
        self.hash, self.time, self.end = self.last["hash"], self.last["t"], self.one(k="end")["t"]

    def all(self, **wanted):
        return [
            line for line in self.lines if wanted.items() <= {**line, **line.get("e", {})}.items()
        ]

    def one(self, **wanted):
        return self.all(**wanted)[-1]

    def event(self, kind, who=STEADY):
        return self.one(k="event", who=who, event=kind)["e"]

    def trace(self, event):
        return self.one(k="trace", who="r3", event=event)

    def drop(self, lines):
        gone = set(map(id, lines))
        self.lines = [line for line in self.lines if id(line) not in gone]

    def add(self, kind, who, time, **fields):
        run = self.one(k="start", who=who)["run"]
        self.lines.append({"k": kind, "who": who, "t": time, "run": run, **fields})

    def say(self, time, **event):
        self.add("event", STEADY, time, e=event)

    def withhold_last(self):
        self.drop(self.all(k="event", who=STEADY, hash=self.hash))

    def cut(self, hosts):
        """Claims that they heard no relay or client for the last 12 s, but for the steady one."""
        addresses = self.one(k="setup")["addresses"]
        sources = [a for who in addresses if who != STEADY for a in addresses[who]]
        pairs = [(a, addresses[who][0]) for who in hosts for a in sources]
        self.lines += [
            {"k": k, "id": -1, "t": self.end - 12, "pairs": pairs} for k in ("cutting", "cut")
        ]
        self.lines += [{"k": k, "id": -1, "t": self.end} for k in ("healing", "healed")]

    def submitblock(self, result, seconds=0.1, block=None):
        start = self.time + 1
        self.add("call", BRIDGE, start, id=-1, way="rpc", hashes=[block or self.hash], mutant=False)
        answer = {"result": result, "error": None}
        self.lines.append({"k": "answer", "id": -1, "t": start + seconds, "rpc": answer})

    def unknown_block(self):
        self.lines.append({**self.last, "hash": "1" * 64})
        return "1" * 64

    def forget_after_cut(self):
        """Takes a block that every relay had out of each later list of its disk."""
        block = self.all(k="mined")[109]["hash"]
        self.drop(self.all(k="trace", who="r3", event="held", hash=block)[1:])

    def announce_at_start(self):
        self.lines.append({**self.trace("signed"), "t": self.one(k="start", who="r3")["t"] + 1})

    def instant_template(self):
        return [line for line in self.all(k="template") if _is_lent(line["job"])][-1]

    def silence_node(self):
        self.drop(self.all(k="node_tip", who=FULL_NODE, hash=self.hash))

    def keep_old_work(self):
        self.drop(line for line in self.all(k="template") if line["t"] > self.time)

    def expose(self):
        self.drop(line for line in self.all(k="log") if "leaves from" in line["text"])
        self.add("log", HIDDEN, self.time, text=f"block {self.hash} leaves from the hidden address")

    def darken(self, start):
        """Claims that every pool was cut off from then on."""
        roles = self.one(k="setup")["roles"]
        self.lines += [
            {"k": "dark", "id": -1, "t": start, "pools": list(roles)},
            {"k": "cut", "id": -1, "t": start},
            {"k": "healing", "id": -1, "t": self.end},
        ]

    def untold_hold(self):
        self.darken(self.end - 40)
        for line in self.all(k="event", who=STEADY, event="risk"):
            line["e"]["hold"] = None

    def risk(self, time, **fields):
        self.say(time, **{**self.event("risk"), **fields})

    def ignore_rival(self):
        for line in self.all(k="event", hold="rival"):
            line["e"]["safe_height"] += 1

    def packet(self, name):
        self.one(k="wire")["packets"][name] = 1


def lost_outcome(forgery):
    recent = [{"hash": forgery.hash, "outcome": "lost"}]
    forgery.one(k="final", who=BRIDGE)["status"]["own_blocks"]["recent"] += recent


def skipped_hook(forgery):
    hooks = [line for line in forgery.all(k="log", who=HOOKED) if line["text"].startswith("HOOK")]
    forgery.drop(hooks[-1:])


def lost_side_blocks(forgery):
    tips = {line["e"]["hash"] for line in forgery.all(who=STEADY, event="tip")}
    blocks = forgery.all(who=STEADY, event="block")
    forgery.drop(line for line in blocks if line["e"]["hash"] not in tips)


PLANTS = {
    Rule.P1_MESH: lambda f: f.trace("held").update(t=f.time + 3),
    Rule.P1_GIVEN: lambda f: f.trace("held").update(t=f.time + 3),
    Rule.P1_REJECTED: lambda f: f.trace("given").update(event="rejected", reason=""),
    Rule.P1_TOLD_REJECTED: lambda f: f.submitblock("bad-txns"),
    Rule.P1_UPLOAD: lambda f: f.submitblock("inconclusive", block=f.unknown_block()),
    Rule.P2_TIP: Forgery.withhold_last,
    Rule.P2_BLOCK: lost_side_blocks,
    Rule.P3_SAVED: lambda f: f.drop(f.all(k="trace", event="held", hash=f.hash)[1:]),
    Rule.P3_CRASH: Forgery.forget_after_cut,
    Rule.P3_UNTOLD: lambda f: f.submitblock("inconclusive", 4),
    Rule.P3_SERVED: lambda f: f.one(k="audit")["files"].pop(f.hash),
    Rule.P4_LESS: lambda f: f.trace("signed").update(work="2"),
    Rule.P4_SEQ: lambda f: f.trace("signed").update(seq=1),
    Rule.P4_LISTEN: Forgery.announce_at_start,
    Rule.P4_OVERDUE: lambda f: f.add("log", "r3", f.time, text="silent: "),
    Rule.P4_HEARD_LESS: lambda f: f.event("announce").update(work=2),
    Rule.P5_HELD: lambda f: f.trace("given").update(event="held", hash=f.invalid),
    Rule.P5_TOLD: lambda f: f.event("block").update(hash=f.invalid),
    Rule.P5_BYTES: lambda f: f.one(k="audit")["files"].update({f.hash: "0"}),
    Rule.P5_NODE: lambda f: f.one(k="node_headers")["hashes"].append(f.invalid),
    Rule.P6_TIP: lambda f: f.say(f.end, **f.event("tip")),
    Rule.P6_TRUE: lambda f: f.event("block").update(height=7),
    Rule.P8_TIME: lambda f: f.event("announce").update(time_ms=5),
    Rule.P8_CUT_OFF: lambda f: f.cut([STEADY]),
    Rule.P8_ALL_ANNOUNCED: Forgery.withhold_last,
    Rule.P8_ONE_ANNOUNCED: Forgery.withhold_last,
    Rule.P8_ISOLATED: lambda f: f.cut(f.one(k="setup")["fronts"]),
    Rule.P8_FRESH: lambda f: f.say(f.time + 3, event="status", state="stale"),
    Rule.CLIENTS_FILE: lambda f: f.event("connect", ORDERED).update(file=None),
    Rule.CLIENTS_FILE_LOST: lambda f: f.one(k="files")["files"].clear(),
    Rule.CLIENTS_FIRST_LINE: lambda f: f.drop(f.all(k="event", event="tip", run=2)),
    Rule.CLIENTS_HEADER: lambda f: f.say(f.end, **f.event("header")),
    Rule.CLIENTS_GAP: lambda f: f.say(f.time, event="gap", from_height=5, to_height=6),
    Rule.CLIENTS_HOOK: skipped_hook,
    Rule.CLIENTS_ROUTE: lambda f: f.say(f.time, event="route", via="none"),
    Rule.CLIENTS_SUBMIT: lambda f: f.one(k="answer", code=0).update(out=""),
    Rule.CLIENTS_ORDER: lambda f: f.event("connect", ORDERED).update(event="disconnect"),
    Rule.CLIENTS_SEQ: lambda f: f.drop(f.all(k="event", who=ORDERED, event="connect")[-2:-1]),
    Rule.API_ORDER: lambda f: f.drop(f.all(k="api", event="connect")[-9:-8]),
    Rule.API_BLOCK: lambda f: f.one(k="api", event="connect").update(sha=""),
    Rule.API_REFUSED: lambda f: f.add("api_refusal", ORDERED, f.time, status=404, text=""),
    Rule.RISK_EARLY: lambda f: f.risk(f.time - 1, safe_height=f.last["height"], hash=f.hash),
    Rule.RISK_DARK: lambda f: f.darken(f.time - 1),
    Rule.RISK_HOLD: Forgery.untold_hold,
    Rule.RISK_STALE: lambda f: f.say(f.time - 60, event="status", state="stale"),
    Rule.RISK_RIVAL: Forgery.ignore_rival,
    Rule.RISK_END: lambda f: f.risk(f.end, safe_height=5, hold=None),
    Rule.BRIDGE_FILLING: lambda f: f.instant_template()["job"].update(transactions=[10**6]),
    Rule.SECOND: lambda f: f.add("twin", STEADY, f.time, code=None, text=""),
    Rule.BRIDGE_DUPLICATE: lambda f: f.submitblock("duplicate", block=f.unknown_block()),
    Rule.BRIDGE_WAIT: lambda f: f.submitblock(None, 5.5),
    Rule.BRIDGE_NOTFOUND: lambda f: f.add("node_notfound", BRIDGE, f.time, hashes=[f.hash]),
    Rule.BRIDGE_NODE_LAGS: Forgery.silence_node,
    Rule.BRIDGE_OUTCOME: lost_outcome,
    Rule.BRIDGE_TEMPLATE: lambda f: f.instant_template()["job"].update(coinbasevalue=1),
    Rule.BRIDGE_LOAN: lambda f: f.instant_template().update(t=f.end - 1),
    Rule.BRIDGE_CALL_OFF: lambda f: f.one(k="template")["job"].update(longpollid=""),
    Rule.BRIDGE_OLD_WORK: Forgery.keep_old_work,
    Rule.POOLS_ONCE: lambda f: f.say(f.end, **f.event("block")),
    Rule.POOLS_EXPOSED: Forgery.expose,
    Rule.POOLS_KEY: lambda f: f.packet("unhidden"),
    Rule.NEIGHBOURS_RELAYS_ONLY: lambda f: f.packet("strayed"),
    Rule.CLIENTS_PROXY: lambda f: f.packet("unproxied"),
    Rule.PROTOCOL_SIZE: lambda f: f.packet("oversized"),
    Rule.CRASH: lambda f: f.one(k="exit").update(meant=False),
    Rule.END: Forgery.withhold_last,
    Rule.RECORDER: lambda f: f.one(k="power").update(canaries=["cached"]),
}


def count(lines, rule):
    return sum(finding.rule is rule for finding in check(lines).found)


def main(folder):
    lines, missed = load(folder), 0
    before = [finding.rule for finding in check(lines).found]
    for rule in Rule:
        PLANTS[rule](forgery := Forgery(lines))
        caught = count(forgery.lines, rule) > before.count(rule)
        print("caught:" if caught else "MISSED:", rule.name, flush=True)
        missed += not caught
    return bool(missed)


sys.exit(main(Path(sys.argv[1])))
