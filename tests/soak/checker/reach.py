"""Who runs and what passes, by the faults alone.

A deadline is owed only where something surely works, and `stale` only where nothing may work.
"""
import collections
from functools import cache

from checker.timeline import lasting, union

RESTART_S = 1.2  # A supervisor starts a killed part again.
FEED_S = 3  # A front gets its feed and its lease back. A relay has as long to be live.


class Reach:
    def __init__(self, history):
        self.history, self.addresses = history, history.setup["addresses"]
        self.fronts = history.setup["fronts"]
        self._maybe_shut, self._shut = collections.defaultdict(int), collections.defaultdict(int)
        when = {(line["k"], line["id"]): line["t"] for line in history.of("cut healing healed")}
        for line in history.of("cutting"):
            maybe = history.touching(line["t"], when["healed", line["id"]])
            surely = history.inside(when["cut", line["id"]], when["healing", line["id"]])
            for pair in map(tuple, line["pairs"]):
                self._maybe_shut[pair] |= maybe
                self._shut[pair] |= surely
        for line in history.of("spoiled"):
            for pair in map(tuple, line["pairs"]):
                self._maybe_shut[pair] |= history.touching(line["since"] + line["t"], line["t"])

    @cache
    def up(self, who):
        history, moments, delay = self.history, 0, 0
        for line in history.of("start down resumed", who):
            if line["k"] == "down":
                delay = RESTART_S * line["how"].startswith("kill")
            else:
                end = history.next_after(line["t"], history.of("down exit", who))
                moments |= history.inside(line["t"] + delay, end)
        return moments

    @cache
    def may_run(self, who, *parts):
        """With none of those parts paused. A fast path answers for a moment without the others."""
        history, moments = self.history, self.history.always
        for line in history.of("paused exit", who):
            if line.get("part", "all") in ("all", *parts):
                end = history.next_after(line["t"], history.of("start resuming", who))
                moments &= ~history.inside(line["t"] + 0.5 * (who not in history.roles), end)
        return moments

    def has_udp(self, who):
        return not {"tcp", "listed", "proxy"} & set(self.history.roles.get(who, []))

    def passes(self, a, b, which=0):
        """Both ways, between a's address of that number and b's first."""
        a, b = self.addresses[a][which], self.addresses[b][0]
        return self.history.always & ~self._maybe_shut[a, b] & ~self._maybe_shut[b, a]

    def may_pass(self, source, target):
        pairs = [(a, b) for a in self.addresses[source] for b in self.addresses[target]]
        return union(self.history.always & ~self._shut[pair] for pair in pairs)

    def link(self, a, b):
        return self.passes(a, b) & self.up(a) & self.up(b)

    @cache
    def ports(self, client, relay, which=0):
        """A path to each front of the relay, whether or not the client runs."""
        own = self.passes(client, relay, which) & self.up(relay)
        remote = [
            self.passes(client, front, which) & lasting(self.link(front, relay), FEED_S)
            for front in self.fronts[relay]
        ]
        return [own, *remote] * self.has_udp(client)

    @cache
    def path(self, client, relay):
        moments = union(self.ports(client, relay)) & self.up(client)
        if "hidden" in self.history.roles[client]:
            moments |= union(self.ports(client, relay, 1)) & lasting(self.up(client), 2)
        return moments

    @cache
    def may_hear(self, client, relay):
        ports = self.may_pass(relay, client) & self.may_run(relay, "fast")
        for front in self.fronts[relay]:
            fed = self.history.lately(self.may_pass(relay, front), 0.4)
            ports |= self.may_pass(front, client) & self.may_run(front, "fast") & fed
        return ports & self.may_run(relay, "slow") if self.has_udp(client) else 0

    def with_neighbours(self, direct):
        """When each client may hear, through any servers, what `direct` says that they hear."""
        roles, heard = self.history.roles, dict(direct)
        servers = [who for who in roles if "serve" in roles[who]]
        for server in servers * len(servers):
            for who in roles:
                if "only" not in roles[who]:
                    heard[who] |= heard[server] & self.may_run(server) & self.may_pass(server, who)
        return heard
