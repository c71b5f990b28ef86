"""A relay of several machines, each a namespace, with this one as their router and as the clients'
host. Front 0 is the relay's own. The clients' roster names only that relay, and blocks enter by
relay 1.
"""
import json
import os
import re
import subprocess
import time

from kit import chain
from kit.followers import Run
from kit.harness import (
    DIR,
    ROSTER,
    init,
    other_host,
    ready,
    relay,
    run,
    settings,
    sh,
    start,
    submit,
    until,
)
from kit.meters import like_tessera
from kit.operators import add_setting, home, keygen, reload, status
from kit.stores import padded

SHARED = "10.7.0.1"
FEED_PORT = 8403


class Site:
    """With `ports`, the fronts share an address, and the roster lists so many ports of it."""

    def __init__(self, fronts, ports=0, mbit=0):
        self.ports, self.mbit, self.tip = ports, mbit, chain.GENESIS
        self.hosts = [other_host(i) for i in range(fronts)]
        self.processes = {}
        init()
        like_tessera()
        sh("ip addr add 10.8.0.1/32 dev lo && ip route add local 10.16.0.0/12 dev lo")
        sh("echo 1 >/proc/sys/net/ipv4/fib_multipath_hash_policy")
        listed = sorted({address for i in range(fronts) for address in self.listen(i)})
        self.move(0, listed, "10.9.0.2:8401")
        self.move(1, ["10.8.0.1:8400"], "10.8.0.1:8401")
        self.roster = DIR / "one-site.toml"
        self.roster.write_text(ROSTER.read_text())
        self.edit(self.roster, "remove", "--relay", 1)
        self.feed_key = keygen(home(0) / "feed.key")
        add_setting(
            0, f'{self.common(0)}feed_listen = "10.9.0.2:{FEED_PORT}"\nfeed_key = "feed.key"'
        )
        for i in range(fronts):
            self.on(i, f"ip addr add {SHARED}/32 dev lo")
            if mbit:
                self.on(
                    i, f"tc qdisc add dev eth0 root tbf rate {mbit}mbit burst 256kb latency .1s"
                )
        self.start(0)
        relay(1)
        for i in range(1, fronts):
            self.add(i)
        assert ready(30) and until(lambda: all(map(self.is_ready, range(fronts))), 20)
        self.route(range(fronts))

    def on(self, i, line):
        subprocess.run([*self.hosts[i], "sh", "-c", line], check=True)

    def edit(self, roster, *words):
        result = run("tessera-relay", "roster", *words, "--roster", roster)
        assert result.returncode == 0, result.stderr

    def move(self, i, addresses, mesh):
        flags = [word for address in addresses for word in ("--address", address)]
        self.edit(ROSTER, "move", "--relay", i, "--mesh-address", mesh, *flags)

    def listen(self, i):
        return [f"{SHARED}:{8410 + n}" for n in range(self.ports)] or [f"10.9.{i}.2:8400"]

    def common(self, i):
        return f"listen = {json.dumps(self.listen(i))}\nuplink_mbit = {self.mbit}\n"

    def file(self, i):
        return DIR / f"front-{i}.toml" if i else settings(0)

    def write(self, i):
        """Writes the front's files, and returns its public key."""
        self.file(i).write_text(
            f'feed = "10.9.0.2:{FEED_PORT}"\nfeed_key = "{self.feed_key}"\n'
            f'key = "front-{i}.key"\n{self.common(i)}'
        )
        return keygen(DIR / f"front-{i}.key")

    def add(self, i):
        add_setting(0, f'[[front]]\nname = "f{i}"\nkey = "{self.write(i)}"')
        assert ready(30)
        reload(0)
        self.start(i)

    def revoke(self, i):
        text = settings(0).read_text()
        settings(0).write_text(re.sub(rf'\[\[front]]\nname = "f{i}"\n.*\n', "", text))
        reload(0)

    def start(self, i):
        words = ["front" if i else "run", "--config", self.file(i)]
        self.processes[i] = start(f"front-{i}", "tessera-relay", *words, before=self.hosts[i])

    def signal(self, i, number):
        os.killpg(self.processes[i].pid, number)

    def command(self, i, *words):
        return run("tessera-relay", *words, "--config", self.file(i))

    def is_ready(self, i):
        return self.command(i, "status").returncode == 0

    def route(self, fronts):
        hops = "".join(f" nexthop via 10.9.{i}.2" for i in fronts)
        sh(f"ip route replace {SHARED}/32{hops}")

    def cut_feed(self, i):
        self.on(
            i,
            (
                "nft 'add table inet cut; add chain inet cut in { type filter hook input priority"
                f" 0; }}; add rule inet cut in tcp sport {FEED_PORT} drop'"
            ),
        )

    def counts(self, name):
        return [front[name] for front in status(0)["fronts"]]

    def mine(self, size):
        """Returns when it was sent."""
        self.tip = padded(self.tip, size)
        began = time.monotonic()
        result = submit(self.tip.raw)
        assert result.returncode == 0, result.stderr
        return began


class Node(Run):
    """A follower in a network of its own, which notes when it had each tip, and each state."""

    def __init__(self, site, number, *flags):
        self.got, self.states = {}, []
        address = f"10.{16 + number // 256}.{number % 256}.1"
        super().__init__("--bind", address, *flags, roster=site.roster, on_line=Node.note)

    def note(self, line):
        if line["event"] == "tip":
            self.got[line["hash"]] = time.monotonic()
        if line["event"] == "status":
            self.states.append(line["state"])


def settled_nodes(site, count):
    nodes = [Node(site, number) for number in range(count)]
    site.mine(1000)
    assert until(lambda: all(node.at(site.tip) for node in nodes), 30)
    for node in nodes:
        node.states.clear()
    return nodes


def time_to_all(nodes, block, began):
    until(lambda: all(block.hash in node.got for node in nodes), 30)
    return max(node.got.get(block.hash, float("inf")) for node in nodes) - began


def stale(nodes):
    return sum(any(state != "fresh" for state in node.states) for node in nodes)
