"""What one client said over time, and which ways to the relays it had."""
import collections
import re
from functools import cache

from checker.history import until_next, work_at
from checker.timeline import lasting, union


def event_in(text):
    """A line of a bridge's log, as `follow` would have said it."""
    if found := re.search(r"info: tip (\w{64}) at height (\d+)", text):
        height = int(found[2])
        return {"event": "tip", "hash": found[1], "height": height, "work": work_at(height)}
    if found := re.search(r"height (\d+) came by (?:relay|neighbours|hidden): (\w{64})", text):
        return {"event": "block", "hash": found[2], "height": int(found[1])}
    if found := re.search(r": status: (\w+)(?: \((\w+))?", text):
        return {"event": "status", "state": found[1], "reason": found[2]}
    if found := re.search(r"(?:info|warning): route: (\w+)", text):
        return {"event": "route", "via": found[1]}


class Client:
    """Each of `runs` has its `events`, and the time when its state is `lost`."""

    def __init__(self, history, reach, mesh, who):
        self.history, self.who, self.role = history, who, history.roles[who]
        self.is_bridge, self.up = "bridge" in self.role, reach.up(who)
        lines = history.of("event log", who)
        lines = [line if "e" in line else {**line, "e": event_in(line["text"])} for line in lines]
        self.events, self.runs = [line for line in lines if line["e"]], history.runs(who)
        for run in self.runs:
            run["events"] = [line for line in self.events if line["run"] == run["run"]]
            run["lost"] = history.next_after(run["t"], self.lives())
        self.state = self._table("status", lambda event: [event["state"]])
        self.route = self._table("route", lambda event: [event["via"]])
        self.fresh = self.state["fresh"] & lasting(self.up, 0.5)
        self.has = collections.Counter()
        for line in self.of("tip", "block"):
            self.has[line["e"]["hash"]] |= self.remembers(line)
        self.at_height = self._heights(self.of("tip"), history.height(mesh.tip))
        self.connected = self._heights(self.of("connect"), history.height(mesh.tip))
        self.paths = {relay: reach.path(who, relay) & mesh.live(relay) for relay in history.relays}
        self.chains = self._chains(reach, mesh)

    def of(self, *kinds, run=None):
        return self._of(kinds, run and run["run"])

    @cache
    def _of(self, kinds, run):
        lines = self.runs[run - 1]["events"] if run else self.events
        return [line for line in lines if line["e"]["event"] in kinds]

    def lives(self):
        """The runs that began with no state, or an older one."""
        return [run for run in self.runs if run["disk"] != "kept"]

    def remembers(self, line):
        return self.history.touching(line["t"], self.runs[line["run"] - 1]["lost"])

    def _table(self, kind, keys_of):
        table = collections.Counter()
        for run in self.runs:
            for line, end in until_next(self.of(kind, run=run), run["end"]):
                for key in keys_of(line["e"]):
                    table[key] |= self.history.inside(line["t"] - 0.1 * (kind == "neighbours"), end)
        return table

    def _heights(self, lines, top):
        """When it had told of each height, or a greater one."""
        reached = collections.Counter()
        for line in lines:
            reached[line["e"]["height"]] |= self.remembers(line)
        for height in range(top, 0, -1):
            reached[height - 1] |= reached[height]
        return reached

    def _chains(self, reach, mesh):
        """Those of one server, by relay and server. A bridge does not tell whom it finds."""
        history, chains = self.history, {}
        found = self._table("neighbours", lambda e: [a.split(":")[0] for a in e["addresses"]])
        for server in set(history.roles) - {self.who}:
            known = found[reach.addresses[server][0]] * reach.has_udp(self.who)
            if server in history.setup["named"][self.who]:
                known = lasting(self.up, 1 if "listed" in self.role else 0)
            for relay in history.relays * bool(known):
                onward = reach.path(server, relay) & mesh.live(relay)
                chains[relay, server] = known & reach.link(self.who, server) & onward
        return chains

    def is_owed(self, new):
        """When it is owed a block that was new at that time."""
        history, tips = self.history, self.of("tip")
        return union(
            history.touching(start, life["lost"])
            for life in self.lives()
            if (start := history.next_after(life["t"], tips)) + 0.1 < new
            # An older state's first line is not of the present tip.
            and (life["disk"] == "empty" or life["t"] + 5 < new)
        )
