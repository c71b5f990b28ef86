"""The rules for a client's lines and files: P5, P6, and those of docs/clients.md."""
from checker.history import until_next, work_at
from checker.rules import Rule
from checker.timeline import lasting

KEPT_LINES = 1024


def check_truth(history, mesh, client):
    for line in client.of("tip", "block", "header", "announce", "connect", "disconnect"):
        history.counts["P5 lines about a block"] += 1
        event, block = line["e"], line["e"]["hash"]
        if (
            not history.is_valid(block)
            or history.height(block)
            and not mesh.holders(block, line["t"])
        ):
            history.broke(Rule.P5_TOLD, line, f"{event['event']} {history.name(block)}")
            continue
        true = {**history.blocks[block], "work": work_at(history.height(block))}
        if any(event.get(key, true[key]) != true[key] for key in ("height", "work", "parent")):
            history.broke(Rule.P6_TRUE, line, event)
        if "file" in event and event["file"] != true["sha"]:
            history.broke(Rule.CLIENTS_FILE, line, f"{event['event']} {history.name(block)}")
    for line in client.of("gap"):
        history.broke(Rule.CLIENTS_GAP, line, line["e"])
    for line in history.of("files", client.who):
        told = client.of("tip", "block", "connect")
        for block in {each["e"]["hash"] for each in told if each["t"] < line["t"]}:
            history.counts["files sought after a power cut"] += 1
            if line["files"].get(block) != history.blocks[block]["sha"]:
                history.broke(Rule.CLIENTS_FILE_LOST, line, history.name(block))


def check_tips(history, mesh, client):
    for run in client.runs:
        if run["disk"] != "kept":
            last = {"work": 0, "hash": None}
        lines = client.of("tip", "block", "header", "status", "route", "announce", run=run)
        if last["hash"] and lines and not client.is_bridge:
            history.counts["P6 restarts with state"] += 1
            if lines[0]["e"]["event"] != "tip":
                history.broke(Rule.CLIENTS_FIRST_LINE, lines[0], lines[0]["e"])
        header, may_repeat = 0, last["hash"]
        for line in client.of("tip", "header", run=run):
            event, name = line["e"], history.name(line["e"]["hash"])
            if event["event"] == "header":
                if event["work"] <= max(header, last["work"]):
                    history.broke(Rule.CLIENTS_HEADER, line, name)
                header = event["work"]
                continue
            history.counts["P6 tips"] += 1
            if event["work"] <= last["work"] and event["hash"] != may_repeat:
                history.broke(Rule.P6_TIP, line, f"{name} after {history.name(last['hash'])}")
            last, may_repeat = event, None
    if last["hash"] != mesh.tip:
        history.broke(Rule.END, {"who": client.who, "t": history.end}, history.name(last["hash"]))


def check_run(history, mesh, client, run):
    heard, seen = {}, set()
    for line in client.of("announce", run=run):
        event = line["e"]
        before, heard[event["relay"]] = heard.get(event["relay"], event), event
        if event["work"] < before["work"] and event["seq"] > before["seq"]:
            history.broke(Rule.P4_HEARD_LESS, line, f"{event} after {before}")
        # The trace has only some of a relay's announcements.
        signed = mesh.trace("signed", f"r{event['relay']}")
        least = max((each["t"] for each in signed if each["seq"] <= event["seq"]), default=0)
        if not least - 0.5 < event["time_ms"] / 1000 - history.epoch < line["t"] + 0.1:
            history.broke(Rule.P8_TIME, line, event)
    for line in client.of("block", run=run):
        # A block that is fetched again for a reader of the API has a line again.
        if line["e"]["hash"] in seen and not {"bridge", "api"} & set(client.role):
            history.broke(Rule.POOLS_ONCE, line, history.name(line["e"]["hash"]))
        seen.add(line["e"]["hash"])
    if "hook" in client.role:
        logged = [
            line["text"] for line in history.of("log", client.who) if line["run"] == run["run"]
        ]
        hooks, tips = [text[5:] for text in logged if text.startswith("HOOK ")], client.of(
            "tip", run=run
        )
        had_time = lasting(client.up, 1) & history.touching(0, run["end"])
        skipped = any(had_time & history.since(line["t"] + 1) for line in tips[len(hooks) :])
        # A kill may fall between a tip's hook and its line.
        if skipped or hooks[: len(tips)] != [line["e"]["hash"] for line in tips[: len(hooks)]]:
            history.broke(Rule.CLIENTS_HOOK, run, f"{len(hooks)} runs for {len(tips)} tips")


class Stream:
    """A reader of `follow --ordered` that does as the manual says."""

    def __init__(self, history, first_heights):
        self.history, self.top, self.seq, self.told = history, None, None, {}
        self.first_heights = first_heights

    def read(self, line, may_repeat):
        history, event = self.history, line["e"]
        history.counts["ordered lines"] += 1
        seq, step = event["seq"], (event["event"], history.name(event["hash"]))
        if self.seq is not None and not self.seq + 1 - may_repeat <= seq <= max(self.told) + 1:
            history.broke(Rule.CLIENTS_SEQ, line, f"{seq} after {self.seq}")
        self.seq = seq
        if seq in self.told:
            if self.told[seq] != step:
                history.broke(Rule.CLIENTS_SEQ, line, f"{seq} is {step}, and was {self.told[seq]}")
            return
        if not self.told:
            self.first_heights.add(event["height"])
        connects, ends = event["event"] == "connect", (event["parent"], event["hash"])
        before, after = ends if connects else ends[::-1]
        # It tells nothing below its first height, although a fork may start there.
        is_empty = (
            self.top and history.height(self.top) + 1 == event["height"] in self.first_heights
        )
        if self.top not in (None, before) and not (connects and is_empty):
            history.broke(Rule.CLIENTS_ORDER, line, f"{step} on {history.name(self.top)}")
        self.top, self.told[seq] = after, step


def check_order(history, mesh, client):
    first_heights = set()  # An older state goes on with an earlier stream.
    kills = [line for line in history.of("down", client.who) if line["how"] == "SIGKILL"]
    for run, next_start in until_next(client.runs, history.end):
        if run["disk"] != "kept":
            stream, may_repeat, unsure = Stream(history, first_heights), 0, set()
        lines = client.of("connect", "disconnect", run=run)
        for line in lines:
            stream.read(line, may_repeat)
            may_repeat = 0
        cut = history.next_after(run["t"], history.of("power", client.who)) <= next_start
        may_repeat = len(stream.told) if cut else max(may_repeat, 1)
        # Lines in a pipe may die with its reader. Only a clean stop shows that they did not.
        if "piped" in client.role and lines:
            killed = history.next_after(run["t"], kills) <= next_start
            unsure = unsure | {line["e"]["seq"] for line in lines} if killed else set()
            began = lines[-1]["e"]["time_ms"] / 1000 - history.epoch
            last_burst = sum(line["t"] >= began for line in lines)
            may_repeat = max(may_repeat, min(len(unsure), KEPT_LINES + last_burst))
    if stream.top != mesh.tip:
        text = f"its stream is at {history.name(stream.top)}"
        history.broke(Rule.END, {"who": client.who, "t": history.end}, text)


def check_output(history, mesh, client):
    check_truth(history, mesh, client)
    check_tips(history, mesh, client)
    for run in client.runs:
        check_run(history, mesh, client, run)
    if "ordered" in client.role:
        check_order(history, mesh, client)
