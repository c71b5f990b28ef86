"""The rules of docs/exchanges.md: the streams of --api, and the safe height."""
import itertools
import math

from checker.rules import Rule
from checker.timeline import overdue, union

TELLING_S = 0.5  # A pool may sign its tip before its line is read.
DARK_AFTER_S, WORD_S = 20, 8  # The second is for the relays to agree, and to tell a client.
MOST_DARK = 0.2 / 0.85  # Found blocks make up a seventh of the shares at most.


def dark_spells(history, pools):
    """When so many pools were cut off from everyone."""
    for line in history.of("dark"):
        if sum(pool.who in line["pools"] for pool in pools) > MOST_DARK * len(pools):
            cut, healing = (history.of(kind) for kind in ("cut", "healing"))
            yield [next(c["t"] for c in of if c["id"] == line["id"]) for of in (cut, healing)]


def first_on(history, pool):
    """When each block was first the pool's tip, or below that."""
    times = {}
    for line in pool.of("tip"):
        if history.is_valid(tip := line["e"]["hash"]):
            new = itertools.takewhile(lambda block: block not in times, history.lineage(tip))
            times.update(dict.fromkeys(list(new), line["t"]))
    return times


class Truth:
    """Of the pools, which have equal shares."""

    def __init__(self, history, clients):
        pools = [client for client in clients if "pool" in client.role]
        self.spells = list(dark_spells(history, pools))
        self.times = [first_on(history, pool) for pool in pools]

    def share_against(self, block, time):
        lacking = sum(each.get(block, math.inf) > time + TELLING_S for each in self.times)
        return lacking / len(self.times)


class Books:
    """An exchange's, which counts each block of its chain up to the safe height."""

    def __init__(self, history, mesh, truth):
        self.history, self.mesh, self.truth = history, mesh, truth
        self.safe, self.counted = 0, set()

    def take(self, line, top):
        history, time = self.history, line["t"]
        self.safe = line["e"].get("safe_height", self.safe)
        if "safe_height" not in line["e"] and top and history.height(top) > self.safe:
            return
        below = (block for block in history.lineage(top) if history.height(block) <= self.safe)
        for block in itertools.takewhile(lambda block: block not in self.counted, below):
            history.counts["blocks counted as safe"] += 1
            self.counted.add(block)
            came = self.mesh.arrival.get(block, 0)
            if history.height(block) and (share := self.truth.share_against(block, time)) > 0.2:
                history.broke(Rule.RISK_EARLY, line, f"{history.name(block)} without {share:.0%}")
            if any(cut + 0.2 < came and time < healing for cut, healing in self.truth.spells):
                history.broke(Rule.RISK_DARK, line, history.name(block))


def close_fork(history, tip, held):
    """The lowest fork of a rival of which the client has been given every block."""
    chain, forks = set(history.lineage(tip)), []
    for end in held - chain:
        branch = list(itertools.takewhile(lambda block: block not in chain, history.lineage(end)))
        fork, behind = history.height(end) - len(branch), history.height(tip) - history.height(end)
        if held.issuperset(branch) and 0 <= behind <= 3 and len(branch) >= 2:
            forks.append(fork)
    return min(forks, default=None)


def check_risk_lines(history, client, run):
    state, told = None, 0
    for line in client.of("status", "risk", run=run):
        event = line["e"]
        if event["event"] == "status":
            state = event["state"]
            continue
        history.counts["risk lines"] += 1
        history.counts[f"risk lines with the hold {event['hold']}"] += bool(event["hold"])
        if 0 < told < event["safe_height"] and state != "fresh":
            history.broke(Rule.RISK_STALE, line, event)
        told = event["safe_height"]
        held = {b["e"]["hash"] for b in client.of("block", run=run) if b["t"] < line["t"] - 0.2}
        # It may come just before the line of the tip that it is about.
        coming = [tip for tip in client.of("tip", run=run) if 0 <= tip["t"] - line["t"] < 0.5]
        tips = [event["hash"], *(tip["e"]["hash"] for tip in coming)]
        forks = [close_fork(history, tip, held) for tip in tips if history.is_valid(tip)] or [None]
        if None not in forks and told > max(forks):
            history.broke(Rule.RISK_RIVAL, line, f"{event} with a fork at {max(forks)}")


def check_follower(history, mesh, client, truth):
    top = None
    for run in client.runs:
        books, top = Books(history, mesh, truth), top if run["disk"] == "kept" else None
        check_risk_lines(history, client, run)
        for line in client.of("risk", "connect", "disconnect", run=run):
            event = line["e"]
            if event["event"] != "risk" or "ordered" not in client.role:
                top = event["parent" if event["event"] == "disconnect" else "hash"]
            books.take(line, top if history.is_valid(top) else None)
    if not (lines := client.of("risk", run=client.runs[-1])):
        return
    last = lines[-1]["e"]
    if last["hold"] != "rival" and last["safe_height"] != history.height(mesh.tip):
        history.broke(Rule.RISK_END, lines[-1], last)
    for cut, healing in truth.spells:
        due = history.inside(cut + DARK_AFTER_S + WORD_S, healing) & overdue(client.fresh, WORD_S)
        free = union(
            history.inside(line["t"], min(run["end"], history.next_after(line["t"], lines)))
            for run in client.runs
            for lines in [client.of("risk", run=run)]
            for line in lines
            if not line["e"]["hold"]
        )
        history.counts["seconds due to hold deposits"] += due.bit_count() / 10
        history.broke_during(Rule.RISK_HOLD, client.who, due & free)


def check_reader(history, mesh, lines, truth):
    top = history.of("call")[0]["hashes"][-1]
    for _, stream in itertools.groupby(lines, key=lambda line: line["stream"]):
        history.counts["streams of the API"] += 1
        books = Books(history, mesh, truth)
        for line in stream:
            event = line["e"]
            if event["event"] in ("connect", "disconnect"):
                history.counts["ordered lines of the API"] += 1
                block, ends = event["hash"], (event["parent"], event["hash"])
                before, after = ends if event["event"] == "connect" else ends[::-1]
                true = history.blocks[block]
                if before != top or any(event[key] != true[key] for key in ("parent", "height")):
                    history.broke(Rule.API_ORDER, line, f"{event} on {history.name(top)}")
                if line.get("sha", true["sha"]) != true["sha"] or not mesh.holders(
                    block, line["t"]
                ):
                    history.broke(Rule.API_BLOCK, line, history.name(block))
                top = after
            if line["id"] != top or event["event"] == "gap":
                history.broke(Rule.API_ORDER, line, f"{event} has the id {line['id']}")
            if event["event"] in ("connect", "risk"):
                books.take(line, top)
    return top


def check_exchanges(history, mesh, clients):
    truth = Truth(history, clients)
    for client in clients:
        if not client.is_bridge:
            check_follower(history, mesh, client, truth)
        for rests in (False, True) if "api" in client.role and not client.runs[-1]["old"] else ():
            lines = [line for line in history.of("api", client.who) if line["rests"] == rests]
            if (top := check_reader(history, mesh, lines, truth)) != mesh.tip:
                text = f"its reader is at {history.name(top)}"
                history.broke(Rule.END, {"who": client.who, "t": history.end}, text)
    for line in history.of("api_refusal"):
        if line["status"] != 503:
            history.broke(Rule.API_REFUSED, line, f"{line['status']} {line['text']}")
