"""The rules for what a bridge tells its node and its pool: docs/bridge.md and docs/pools.md."""
import re

from checker.history import until_next
from checker.rules import Rule
from checker.timeline import lasting, overdue, union

WIDTH, FEE = 64, 13  # As in recorder/blocks.py.


def node_tips(history, client):
    """Each of the node's tips, with its time. It starts at the last block of the first call."""
    lines = [
        {"t": 0, "hash": history.of("call")[0]["hashes"][-1]},
        *history.of("node_tip", client.who),
    ]
    return [
        (line["hash"], history.touching(line["t"], end))
        for line, end in until_next(lines, history.end)
    ]


def check_node(history, mesh, client):
    who = client.who
    own = {block for call in history.of("call", who) for block in call["hashes"]}
    for line in history.of("node_block node_headers", who):
        history.counts["blocks given to nodes"] += line["k"] == "node_block"
        for block in line.get("hashes") or [line["hash"]]:
            passed_on = block in own and "hash" in line and "templates" in client.role
            true = history.blocks[block]["sha"]
            if not (passed_on or mesh.holders(block, line["t"])) or line.get("sha", true) != true:
                history.broke(Rule.P5_NODE, line, f"{line['k']} {history.name(block)}")
    for line in history.of("node_notfound", who):
        history.broke(Rule.BRIDGE_NOTFOUND, line, history.name(line["hashes"][0]))
    if "node" in client.role:
        links = until_next(history.of("node_link", who), history.end)
        takes = union(history.inside(line["t"], end) for line, end in links if line["up"])
    else:
        takes = history.always & ~_stalls(history, who)
    takes &= client.fresh & union([*client.paths.values(), *client.chains.values()])
    tips = node_tips(history, client)
    late = union(
        lasting(history.since(line["t"]) & takes, 5)
        & ~union(when for tip, when in tips if history.height(tip) >= line["e"]["height"])
        for line in client.of("tip")
    )
    history.broke_during(Rule.BRIDGE_NODE_LAGS, who, late)


def _stalls(history, who):
    lines = [line for line in history.of("weak strong", who) if line["what"] == "stalled-node"]
    return union(history.touching(a["t"], b["t"]) for a, b in zip(lines[::2], lines[1::2]))


def check_filling(history, line):
    """A template lists its transactions by their numbers in the one stream that all blocks take."""
    job, listed = line["job"], set()
    mined = history.blocks[job["previousblockhash"]]["used"]
    history.counts["instant templates with transactions"] += bool(job["transactions"])
    for number in job["transactions"]:
        parent = max(number - WIDTH, 0)
        if (
            number < mined
            or number in listed
            or number
            and mined <= parent
            and parent not in listed
        ):
            return history.broke(Rule.BRIDGE_FILLING, line, f"{number}, with {mined} mined")
        listed.add(number)
    if not line["commits"]:
        history.broke(Rule.BRIDGE_FILLING, line, "its witness commitment")


def check_loan(history, mesh, client, line, tips):
    history.counts["instant templates"] += 1
    job, block = line["job"], line["job"]["previousblockhash"]
    height = history.height(block) + 1
    least_time = history.setup["first_time"] + height - 5  # Each block is a second after the last.
    true = {"height": height, "mintime": least_time, "bits": "207fffff"}
    true["coinbasevalue"] = (50 * 10**8 >> height // 150) + FEE * sum(
        map(bool, job["transactions"])
    )
    check_filling(history, line)
    validated = history.is_valid(block) and mesh.arrival.get(block, history.end) < line["t"]
    if not validated or job["curtime"] < least_time or not true.items() <= job.items():
        history.broke(Rule.BRIDGE_TEMPLATE, line, job)
    # The bridge asks for the node's tip once a second, and gives up on it after 2 s.
    on_parent = union(when for tip, when in tips if tip == history.blocks[block]["parent"])
    if not on_parent & history.touching(line["t"] - 3, line["t"]):
        history.broke(Rule.BRIDGE_LOAN, line, f"{history.name(block)}: the node is elsewhere")
    if (
        lasting(client.state["stale"] | client.state["isolated"], 0.2)
        & client.up
        & history.touching(line["t"], line["t"])
    ):
        history.broke(Rule.BRIDGE_LOAN, line, f"{history.name(block)}: not fresh")


def check_templates(history, mesh, client):
    tips, runs = node_tips(history, client), client.up
    for line, end in until_next(history.of("template", client.who), history.end):
        history.counts["templates"] += 1
        job, stands = line["job"], history.inside(line["t"], end) & runs
        name = history.name(job["previousblockhash"])
        if job["longpollid"] != job["previousblockhash"]:
            check_loan(history, mesh, client, line, tips)
            history.broke_during(Rule.BRIDGE_CALL_OFF, client.who, overdue(stands, 5), name)
        passed = union(when for tip, when in tips if history.height(tip) >= job["height"])
        # A call waits up to 4 s while the relays have a still newer tip.
        history.broke_during(Rule.BRIDGE_OLD_WORK, client.who, overdue(stands & passed, 5), name)


def check_exposure(history, client):
    """Only the first counts, since later blocks do not wait. The state remembers it."""
    exposed = False
    for line in history.of("start log", client.who):
        exposed &= line.get("disk") != "empty"
        found = re.search(r"block (\w{64}) leaves from the hidden address", line.get("text", ""))
        if found and not exposed:
            history.counts["hidden addresses exposed"] += 1
            block, exposed = found[1], True
            calls = [call["t"] for call in history.of("call") if block in call["hashes"]]
            came = client.of("tip", "block", run=client.runs[line["run"] - 1])
            if line["t"] < calls[0] + 1:
                history.broke(Rule.POOLS_EXPOSED, line, f"{history.name(block)} within 1 s")
            if any(each["e"]["hash"] == block and each["t"] < line["t"] - 0.1 for each in came):
                history.broke(Rule.POOLS_EXPOSED, line, f"{history.name(block)} was out")


def check_outcomes(history, mesh, client):
    for line in history.of("final", client.who):
        for own in ((line["status"] or {}).get("own_blocks") or {}).get("recent", []):
            history.counts["outcomes of own blocks"] += 1
            if own["outcome"] == ("lost" if own["hash"] in mesh.main else "won"):
                history.broke(Rule.BRIDGE_OUTCOME, line, own)


def check_bridge(history, mesh, client):
    check_exposure(history, client)
    check_outcomes(history, mesh, client)
    check_templates(history, mesh, client)
    if {"node", "templates"} & set(client.role):
        check_node(history, mesh, client)
