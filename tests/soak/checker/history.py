"""A record with an index, the tree of its blocks, and what the rules have found and counted."""
import collections
import json
from dataclasses import dataclass

from checker.rules import Rule
from checker.timeline import Timeline, first, length, stretches


def load(folder):
    """In order, with times from the start."""
    with open(folder / "record.jsonl") as file:
        lines = sorted(map(json.loads, file), key=lambda line: line["t"])
    return [{**line, "t": line["t"] - lines[0]["t"]} for line in lines]


def work_at(height):
    return 2 * height + 2


def until_next(lines, end):
    """Each line, with the time of the one after it."""
    return zip(lines, [line["t"] for line in lines[1:]] + [end])


@dataclass
class Finding:
    rule: Rule
    who: str
    time: float
    text: str


class History(Timeline):
    def __init__(self, lines):
        self._index = collections.defaultdict(list)
        for line in sorted(lines, key=lambda line: line["t"]):
            for who in {None, line.get("who")}:
                self._index[line["k"], who].append(line)
        super().__init__(self.of("end")[0]["t"] - 0.5)
        self.setup, self.under_load = self.of("setup")[0], self.since(self.of("begin")[0]["t"])
        self.epoch = self.setup["now"] - self.setup["t"]
        self.relays, self.roles = list(self.setup["fronts"]), self.setup["roles"]
        self.blocks = {line["hash"]: line for line in self.of("mined")}
        self.blocks[self.setup["genesis"]] = {"height": 0, "valid": True, "parent": None}
        self.mutated = {call["hashes"][0] for call in self.of("call") if call["mutant"]}
        self.found, self.counts = [], collections.Counter()

    def of(self, kinds, who=None):
        lines = [line for kind in kinds.split() for line in self._index[kind, who]]
        return sorted(lines, key=lambda line: line["t"]) if " " in kinds else lines

    def next_after(self, time, lines):
        return next((line["t"] for line in lines if line["t"] > time), self.end + 1)

    def runs(self, who):
        """Its `start` lines, each with the `end` of that process."""
        ends = [line for line in self.of("down", who) if line["how"].startswith("SIG")]
        return [{**run, "end": self.next_after(run["t"], ends)} for run in self.of("start", who)]

    def height(self, block):
        return self.blocks[block]["height"]

    def is_valid(self, block):
        return block in self.blocks and self.blocks[block]["valid"]

    def name(self, block):
        return f"{block[:8]}@{self.height(block)}" if block in self.blocks else str(block)

    def lineage(self, block):
        while block:
            yield block
            block = self.blocks[block]["parent"]

    def weaknesses(self, who, start, end):
        return [
            line["what"]
            for line in self.of("weak", who)
            if line["t"] < end and self.next_after(line["t"], self.of("strong", who)) > start
        ]

    def circumstances(self, finding):
        """What a reader should know before believing that a deadline was missed."""
        time, hosts = finding.time, dict.fromkeys([finding.who, "all", *self.relays])
        notes = [f"{who}:{what}" for who in hosts for what in self.weaknesses(who, time - 6, time)]
        notes += ["LAG"] * any(time - 7 < line["t"] < time + 3 for line in self.of("lag"))
        runs = [run for run in self.of("start", finding.who) if run["t"] < time]
        return notes + ["OLD" for run in runs[-1:] if run["old"]]

    def broke(self, rule, line, text=""):
        self.found.append(Finding(rule, line.get("who", ""), line["t"], str(text)))

    def broke_during(self, rule, who, moments, text=""):
        for stretch in stretches(moments & self.under_load):
            self.broke(rule, {"who": who, "t": first(stretch)}, f"for {length(stretch)} s {text}")
