"""The rules for relays: P1, P3, P4 and P5."""
import itertools
from operator import itemgetter

from checker.history import work_at
from checker.rules import Rule
from checker.timeline import first, overdue, union

TO_LOAD_S = 0.25  # From the start of a supervisor until its processes run.
TRACED_AT_START = 250  # A start lists the last 300 blocks that the disk has.


def check_spread(history, reach, mesh):
    pairs = list(itertools.product(history.relays, repeat=2))
    # A deadline starts again 1 s after a split heals.
    joined = {(a, b): overdue(reach.link(a, b) & mesh.live(a) & mesh.live(b), 3) for a, b in pairs}
    for via, (a, b) in itertools.product(history.relays, pairs):
        joined[a, b] |= joined[a, via] & joined[via, b]
    for block, relay in itertools.product(mesh.new, history.relays):
        peers = set(history.relays) - {relay}
        due = union(overdue(mesh.held[peer][block], 2) & joined[peer, relay] for peer in peers)
        history.counts["P1 blocks due at a relay"] += bool(due)
        if (late := due & ~mesh.held[relay][block]) and mesh.is_carried(block, first(late)):
            history.broke_during(Rule.P1_MESH, relay, late, history.name(block))


def check_verdicts(history, mesh, relay):
    for line in mesh.trace("held", relay) + mesh.trace("signed", relay):
        if not history.is_valid(line["hash"]):
            history.broke(Rule.P5_HELD, line, history.name(line["hash"]))
    for line in mesh.trace("rejected", relay) + mesh.trace("given", relay):
        block, held = line["hash"], mesh.held[relay]
        if not history.is_valid(block) or block in history.mutated:
            continue
        if line["event"] == "rejected":
            history.broke(Rule.P1_REJECTED, line, f"{history.name(block)} {line['reason']}")
        has = history.touching(line["t"], history.next_after(line["t"], history.of("down", relay)))
        due = overdue(has & mesh.live(relay) & held[history.blocks[block]["parent"]], 2)
        if (late := due & ~held[block]) and mesh.is_carried(block, first(late)):
            history.broke_during(Rule.P1_GIVEN, relay, late, history.name(block))


def check_announcements(history, mesh, relay):
    for before, line in itertools.pairwise(mesh.trace("signed", relay)):
        history.counts["P4 announcements"] += 1
        name, work = history.name(line["hash"]), int(line["work"], 16)
        if work != work_at(history.height(line["hash"])):
            history.broke(Rule.P6_TRUE, line, name)
        if work < int(before["work"], 16):
            lost = history.next_after(before["t"], history.of("floor_lost", relay)) < line["t"]
            text = f"{name} after {history.name(before['hash'])}" + ", both floors lost" * lost
            history.broke(Rule.P4_LESS, line, text)
        if line["seq"] <= before["seq"]:
            history.broke(Rule.P4_SEQ, line, f"{line['seq']} after {before['seq']}")


def check_starts(history, reach, mesh, relay):
    starts = history.of("start down", relay)
    starts = [line for line in starts if line.get("how", "kill-slow") == "kill-slow"]
    trace, kept = history.of("trace", relay), []
    for start in starts:
        history.counts["P4 starts of a relay"] += 1
        begin, end = start["t"], history.next_after(start["t"], starts)
        lines = sorted((line for line in trace if begin < line["t"] < end), key=itemgetter("n"))
        if any(line["event"] == "signed" and line["t"] < start["t"] + 1.7 for line in lines):
            history.broke(Rule.P4_LISTEN, start)
        if start.get("disk", "kept") != "kept":
            kept = []
        listed = [line["hash"] for line in itertools.takewhile(_is_held, lines)]
        if len(listed) < len(lines):  # Or it died while it opened its store.
            history.counts["P3 blocks sought after a crash"] += len(kept)
            for block in set(kept) - set(listed):
                history.broke(Rule.P3_CRASH, start, history.name(block))
            kept = [line["hash"] for line in filter(_is_held, lines)][-TRACED_AT_START:]


def check_liveness(history, reach, mesh, relay):
    whole = history.at_least(len(history.relays), (reach.link(relay, p) for p in history.relays))
    # It may have been about to announce any block that it held.
    height, lost = history.height, 0
    for block in mesh.held[relay]:
        if gone := history.since(mesh.new[block]) & ~mesh.anywhere(block):
            rivals = (other for other in mesh.new if height(other) >= height(block))
            lost |= gone & ~union(map(mesh.anywhere, rivals))
    late = overdue(whole & ~lost, 3 + TO_LOAD_S) & ~mesh.advertises(relay)
    history.broke_during(Rule.P4_OVERDUE, relay, late)


def _is_held(line):
    return line["event"] == "held"


def check_stores(history, mesh):
    for line in history.of("final"):
        status = line["status"] or {}
        if line["who"] not in history.roles:
            at_tip = (
                line["who"] not in history.relays or status and status["tip"]["hash"] == mesh.tip
            )
            if not (status.get("ready") and at_tip):
                history.broke(Rule.END, line, str(status)[:200])
    for line in history.of("audit"):
        history.counts["P3 blocks read back"] += len(line["files"])
        if gone := mesh.main - set(line["files"]) - {history.setup["genesis"]}:
            history.broke(Rule.P3_SERVED, line, f"{len(gone)}, such as {history.name(min(gone))}")
        for block, digest in line["files"].items():
            if not history.is_valid(block) or digest != history.blocks[block]["sha"]:
                history.broke(Rule.P5_BYTES, line, history.name(block))


def check_relays(history, reach, mesh):
    check_spread(history, reach, mesh)
    check_stores(history, mesh)
    for relay in history.relays:
        check_verdicts(history, mesh, relay)
        check_announcements(history, mesh, relay)
        check_starts(history, reach, mesh, relay)
        check_liveness(history, reach, mesh, relay)
