"""What the relays held and announced, and when each was live, by their traces and logs."""
import bisect
import collections
import itertools
import re
from functools import cache

from checker.history import until_next
from checker.timeline import lasting, union


class Mesh:
    def __init__(self, history, reach):
        self.history, self.reach = history, reach
        self.holdings = collections.defaultdict(list)  # A block's `held` lines.
        self.arrival = {}  # When a relay first had all of a block.
        for line in history.of("trace"):
            if line["event"] in ("given", "held"):
                self.arrival.setdefault(line["hash"], line["t"])
            if line["event"] == "held":
                self.holdings[line["hash"]].append(line)
        self.new = {block: lines[0]["t"] for block, lines in self.holdings.items()}
        self.tip = max(self.new, key=history.height)
        self.main = set(history.lineage(self.tip))
        self._times = list(self.new.values())
        self._peaks = list(itertools.accumulate(map(history.height, self.new), max, initial=0))
        self.held = {relay: self._held(relay) for relay in history.relays}

    @cache
    def trace(self, event, relay):
        return [line for line in self.history.of("trace", relay) if line["event"] == event]

    def _held(self, relay):
        history, held = self.history, collections.Counter()
        losses = [run for run in history.of("start", relay) if run["disk"] != "kept"]
        for line in self.trace("held", relay):
            held[line["hash"]] |= history.touching(line["t"], history.next_after(line["t"], losses))
        # An older copy has what it had, which the trace does not repeat in full.
        for start in (run["t"] for run in losses if run["disk"] == "old"):
            copied = max(line["t"] for line in history.of("copied", relay) if line["t"] < start)
            for block, moments in held.items():
                if moments & history.touching(copied, copied):
                    held[block] |= history.touching(start, history.next_after(start, losses))
        return held

    @cache
    def anywhere(self, block):
        return union(held[block] for held in self.held.values())

    def holders(self, block, time):
        return {line["who"] for line in self.holdings.get(block, []) if line["t"] <= time + 0.01}

    def height_at(self, time):
        return self._peaks[bisect.bisect(self._times, time)]

    def is_carried(self, block, time):
        """A losing branch must start within 100 blocks of the tip, which is moving."""
        fork = next(each for each in self.history.lineage(block) if each in self.main)
        return fork == block or self.height_at(time) - self.history.height(fork) < 95

    @cache
    def advertises(self, relay):
        history = self.history
        changes = [
            line
            for line in history.of("log down", relay)
            if re.search("advertising block|silent: ", line.get("text", ""))
            or re.match("SIG|kill-slow", line.get("how", ""))
        ]
        return self.reach.up(relay) & union(
            history.touching(line["t"], end)
            for line, end in until_next(changes, history.end)
            if "advertising block" in line.get("text", "")
        )

    @cache
    def live(self, relay):
        """P4_OVERDUE keeps a relay from escaping its deadlines by silence."""
        return self.advertises(relay) & lasting(self.reach.up(relay), 3)

    @cache
    def hears_most(self, relay):
        heard = [lasting(self.reach.link(relay, peer), 1) for peer in self.history.relays]
        return self.history.at_least(len(heard) // 2 + 1, heard)

    @cache
    def may_hear_half(self, relay):
        reach = self.reach
        heard = [
            reach.may_pass(relay, peer) & reach.may_pass(peer, relay) & reach.may_run(peer, "slow")
            for peer in self.history.relays
        ]
        moments = self.history.at_least((len(heard) + 1) // 2, heard)
        return self.history.lately(moments & reach.may_run(relay, "slow"), 3)

    @cache
    def behind(self, relay):
        return union(
            lasting(self.history.since(new) & ~self.held[relay][block], 1)
            for block, new in self.new.items()
            if block in self.main or self.history.height(block) >= self.height_at(new)
        )

    @cache
    def announced(self, relay, block):
        """As its tip, or below a tip on the final chain."""
        height, lines = self.history.height, self.trace("signed", relay)
        for line in lines[bisect.bisect(lines, self.new[block], key=lambda line: line["t"]) :]:
            tip = line["hash"]
            if tip == block or {tip, block} <= self.main and height(tip) >= height(block):
                return self.history.since(line["t"]) & self.held[relay][block]
        return 0
