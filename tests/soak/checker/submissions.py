"""The rules for what a submitter sends and is told: P1, P3, and the answers of the manual."""
import re

from checker.rules import Rule
from checker.timeline import lasting, overdue, union


class Submission:
    def __init__(self, history, reach, mesh, client, call, answer):
        self.history, self.reach, self.mesh, self.client = history, reach, mesh, client
        self.call, self.answer = call, answer and {**answer, "who": client.who}
        self.block, self.name = call["hashes"][0], history.name(call["hashes"][0])
        self.is_good = all(map(history.is_valid, call["hashes"])) and not call["mutant"]
        self.is_timed = self.is_good and len(call["hashes"]) == 1
        flags, who = call.get("flags", []), client.who
        relays = [f"r{flags[1]}"] if "--relay" in flags else history.relays
        runs = history.always if call["way"] == "cli" else client.up
        self.paths = {r: union(reach.ports(who, r)) & mesh.live(r) & runs for r in relays}
        named = [] if "--relay" in flags else history.setup["named"][who]
        self.chains = [(r, way) for (r, server), way in client.chains.items() if server in named]

    def check(self):
        self.history.counts[f"submissions by {self.call['way']}"] += 1
        if self.answer and "failed" in self.answer:  # The bridge was down.
            return
        if self.is_timed and self.mesh.is_carried(self.block, self.call["t"] + 3):
            self.check_upload()
        if not self.answer:
            return
        outcome = self.read_exit() if self.call["way"] == "cli" else self.read_result()
        self.history.counts[f"answers: {outcome}"] += 1
        if outcome == "rejected" and self.is_good:
            self.history.broke(Rule.P1_TOLD_REJECTED, self.answer, f"{self.name} {self.answer}")
        if outcome == "open" and self.is_timed:
            self.check_silence()

    def check_upload(self):
        history, mesh, who, start = self.history, self.mesh, self.client.who, self.call["t"]
        facts = history.blocks[self.block]
        if self.call["way"] == "cli":
            end = self.answer["t"] if self.answer else history.end
        else:  # A bridge offers it for a minute.
            end = min(start + 58, [r for r in self.client.runs if r["t"] < start][-1]["end"])
        if self.call["way"] == "node":  # Or while it is on the node's best chain.
            tips = [line for line in history.of("node_tip", who) if start < line["t"] < end]
            others = (tip for tip in tips if self.block not in history.lineage(tip["hash"]))
            end = min(end, history.next_after(start, others))
        slow = any(what.startswith("slow") for what in history.weaknesses(who, start, end))
        more = 0.5 + slow * facts["size"] * 8 / 5e6  # To start the program, and for the uplink.
        ways = [(2, *way) for way in self.paths.items()] + [(5, *way) for way in self.chains]
        due = union(
            overdue(
                way & history.inside(start, end) & mesh.held[relay][facts["parent"]], limit + more
            )
            for limit, relay, way in ways
        )
        history.counts["P1 uploads due"] += bool(due)
        late = due & ~history.since(mesh.arrival.get(self.block, history.end + 1))
        history.broke_during(Rule.P1_UPLOAD, who, late, f"{self.name} by {self.call['way']}")

    def read_exit(self):
        history, answer = self.history, self.answer
        saved = dict(re.findall(r"saved (\w{64}) on relays (.*)", answer["out"]))
        if (
            answer["code"] not in (0, 1, 3)
            or answer["code"] == 0
            and list(saved) != self.call["hashes"]
        ):
            history.broke(Rule.CLIENTS_SUBMIT, answer, f"{answer['code']} {answer['err']}")
        for block, relays in saved.items():
            history.counts["P3 blocks said to be saved"] += 1
            named = {f"r{number}" for number in relays.split(", ")}
            if len(named) < 2 or not named <= self.mesh.holders(block, answer["t"]):
                history.broke(Rule.P3_SAVED, answer, f"{history.name(block)} on {relays}")
        return {0: "saved", 1: "rejected"}.get(answer["code"], "open")

    def read_result(self):
        history, answer, start = self.history, self.answer, self.call["t"]
        result = answer["rpc"]["error"] or answer["rpc"]["result"]
        # With --node-rpc, the node's word is enough for either answer, and it has 60 s.
        has_node = "templates" in self.client.role
        given = history.of("node_block", self.client.who) * (
            has_node and history.is_valid(self.block)
        )
        by_node = any(line["hash"] == self.block and line["t"] < answer["t"] for line in given)
        if str(result).startswith("duplicate") and not by_node:
            if self.mesh.arrival.get(self.block, history.end) > answer["t"] or self.is_only_call():
                history.broke(Rule.BRIDGE_DUPLICATE, answer, self.name)
        if not has_node and lasting(self.client.up & history.inside(start, answer["t"]), 5):
            history.broke(Rule.BRIDGE_WAIT, answer, self.name)
        if result not in (None, "duplicate"):
            return "open" if "inconclusive" in result else "rejected"
        history.counts["P3 blocks said to be saved"] += not by_node
        if len(self.mesh.holders(self.block, answer["t"])) < 2 and not by_node:
            history.broke(Rule.P3_SAVED, answer, f"{self.name} {result}")
        return "saved"

    def is_only_call(self):
        calls = [call for call in self.history.of("call") if call["t"] < self.answer["t"]]
        return sum(self.block in call["hashes"] for call in calls) == 1

    def check_silence(self):
        history, mesh = self.history, self.mesh
        holds = {relay: mesh.held[relay][self.block] & mesh.live(relay) for relay in history.relays}
        could_tell = union(
            path & holds[relay] & holds[peer] & self.reach.link(relay, peer)
            for relay, path in self.paths.items()
            for peer in set(holds) - {relay}
        )
        if lasting(could_tell & history.inside(self.call["t"], self.answer["t"]), 3.5):
            history.broke(Rule.P3_UNTOLD, self.answer, f"{self.name} by {self.call['way']}")


def check_submissions(history, reach, mesh, client):
    answers = {line["id"]: line for line in history.of("answer")}
    for call in history.of("call", client.who):
        Submission(history, reach, mesh, client, call, answers.get(call["id"])).check()
    for line in history.of("log", client.who):
        if found := re.search(r"block (\w{64}) from .* is saved after", line["text"]):
            if len(mesh.holders(found[1], line["t"])) < 2:
                history.broke(Rule.P3_SAVED, line, history.name(found[1]))
