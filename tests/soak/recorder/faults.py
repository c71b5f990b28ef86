"""The faults. Each public method of Faults draws one, lets it last, and undoes it."""
import random
import re
import shutil
import signal
import time

from kit.harness import BIN
from kit.operators import soon
from recorder import load, network
from recorder.blocks import BLOCKS, branch, lineage
from recorder.log import NUMBERS, OVER, join, note, thread
from recorder.network import cut

AT_ONCE = {"client": 4, "net": 2, "front": 2, "power": 3, "throttle": 3, "port": 3}
FIRST_CHOSEN_PORT = 32768
WAYS = ("iifname", "udp sport"), ("oifname", "udp dport")
PORT_TRIAL_S = 3  # A question, 1.5 s of silence, and the next question.


def addresses(hosts):
    """With those of their fronts."""
    machines = [each for host in hosts for each in (host, *getattr(host, "fronts", []))]
    return [address for each in machines for address in each.addresses]


def alone(fault):
    """Leaves the fault out if another is acting on that host."""

    def guarded(self, host, *more):
        if host.busy.acquire(blocking=False):
            fault(self, host, *more)
            time.sleep(0.3)
            host.busy.release()

    return guarded


class Faults:
    def __init__(self, world, seed):
        self.world, self.rng = world, random.Random(seed)
        self.relays, self.victims = world.relays, world.clients[1:]
        self.everyone = addresses(world.relays + world.clients)

    def _span(self):
        seconds = self.rng.choice([0.05, 0.5, 1, 2, 3.5, 6, 9, 14]) * self.rng.uniform(0.8, 1.2)
        return seconds * self.world.args.stretch

    @alone
    def _restart(self, host, how, disk="kept", floor_too=False):
        if how == "power":
            host.cut_power()
        else:
            host.end(signal.SIGTERM if how == "stop" else signal.SIGKILL)
        if floor_too:
            host.lose_floor()
        disk = host.change_disk(disk)
        OVER.wait(self._span())
        host.start(disk)
        if self.rng.random() < 0.25:  # And again, while it starts.
            time.sleep(self.rng.choice([0.3, 0.6, 2]))
            (host.cut_power if host.disks else host.end)()
            host.start(host.change_disk("kept"))

    @alone
    def _strike(self, machine, how, part):
        parts = machine.parts()
        if how == "reload":
            note("reload", who=machine.name, code=machine.ask("reload").returncode)
        elif part == "all":
            machine.pause(part, [*parts.values(), machine.process.pid], self._span())
        elif how == "pause" and part in parts:
            machine.pause(part, [parts[part]], self._span())
        elif part in parts:
            machine.kill_part(part, parts[part])

    def _harm(self, machine, *kinds):
        how, _, part = self.rng.choice(kinds).partition("-")
        if part:
            self._strike(machine, how, part)
        else:
            self._restart(machine, how)

    def relay(self):
        parts = [f"{how}-{part}" for how in ("kill", "pause") for part in ("fast", "front", "slow")]
        kinds = "kill", "kill", "stop", "pause-all", "reload-all", *parts
        self._harm(self.rng.choice(self.relays), *kinds)

    def disk(self):
        disk = self.rng.choice(["empty", "old", "old"])
        floor_too = disk == "empty" and self.rng.random() < 0.5
        self._restart(self.rng.choice(self.relays), "kill", disk, floor_too)
        OVER.wait(10)

    def total(self):
        kinds = "kill", "kill", "pause-all", "kill-slow"
        join(thread(self._harm, relay, *kinds) for relay in self.relays)
        OVER.wait(20)

    def amnesia(self):
        """Every relay goes back to an older data directory at once."""
        for relay in self.relays:
            shutil.rmtree(relay.copy, ignore_errors=True)
        for disk in "kept", "old":
            if OVER.wait(self.rng.uniform(6, 14)):
                return
            if disk == "old" and self.rng.random() < 0.5:
                thread(cut, "no-witness", addresses(self.world.clients), addresses(self.relays), 22)
            join(thread(self._restart, relay, "kill", disk) for relay in self.relays)
        OVER.wait(30)

    @alone
    def _drain(self, front):
        note("down", who=front.name, how="drain")
        front.ask("drain")
        front.ask("drain", "--cancel")
        note("resumed", who=front.name)

    def front(self):
        front, kind = self.rng.choice(self.world.fronts), self.rng.random()
        if kind < 0.2:
            cut("feed", front.addresses, front.relay.addresses, self._span())
        elif kind < 0.4:  # So that some clients depend on the site's remote fronts.
            others = set(addresses(self.relays)) - set(addresses(front.relay.fronts))
            thread(cut, "only-fronts", addresses(self._some(10)), sorted(others), 15)
        elif kind < 0.45:
            self._drain(front)
        else:
            parts = "kill-fast", "kill-front", "pause-fast", "pause-front", "pause-all"
            self._harm(front, "kill", "stop", *parts)

    def _aim(self):
        """Waits until a block is being written, or has just been reported as saved."""
        moment = self.rng.choice([load.GIVEN, load.SAVED])
        moment.clear()
        moment.wait(5)
        time.sleep(self.rng.choice([0, self.rng.uniform(0, 3 * self.world.args.sync_ms / 1000)]))

    def power(self):
        clients = [each for each in self.victims if each.disks]
        host = self.rng.choice(self.relays if self.rng.random() < 0.3 else clients)
        self._aim()
        self._restart(host, "power")

    def blackout(self):
        """The power of every relay fails at once, and at times that of the clients too."""
        hosts = self.relays + [each for each in self.victims if each.disks] * self.rng.randrange(2)
        self._aim()
        join(thread(self._restart, host, "power") for host in hosts)
        OVER.wait(8)

    @alone
    def _pause(self, client):
        client.pause("all", [client.process.pid], self._span())

    def client(self):
        client = self.rng.choice(self.victims)
        kind = self.rng.choice(["kill"] * 3 + ["stop", "pause", "kill old", "kill empty"])
        if kind == "pause":
            self._pause(client)
        else:
            self._restart(client, *kind.split())

    def node(self):
        """A pool's node stops validating."""
        client = self.rng.choice([each for each in self.victims if "templates" in each.role])
        note("weak", who=client.name, what="stalled-node")
        client.node.may_validate.clear()
        OVER.wait(self._span())
        client.node.may_validate.set()
        note("strong", who=client.name, what="stalled-node")

    def _some(self, count):
        return self.rng.sample(self.victims, min(count, len(self.victims)))

    def net(self):
        some = self._some(self.rng.choice([1, 2, 5, 10]))
        public, relays = [each.addresses[0] for each in some], addresses(self.relays)
        all_but_one = addresses(self.rng.sample(self.relays, len(self.relays) - 1))
        name, sources, targets, both_ways = self.rng.choice(
            [
                ("no-relays", public, relays, True),
                ("no-relays-any-address", addresses(some), relays, True),
                ("public-dead", public, self.everyone, True),
                ("alone", addresses(some), self.everyone, True),
                ("mute", public, relays, False),
                ("deaf", relays, public, False),
                ("deaf-to-all", self.everyone, public, False),
                ("one-relay", addresses(some), all_but_one, True),
            ]
        )
        cut(name, sources, targets, self._span() + self.rng.choice([0, 6]), both_ways)

    def lines(self):
        """A pool's two addresses fail by turns."""

        def fail(address, wait, seconds):
            OVER.wait(wait)
            cut("line", [address], self.everyone if wait < 6 else addresses(self.relays), seconds)

        rng, lines = self.rng, addresses(each for each in self.victims if "hidden" in each.role)
        lines = [line for line in lines if rng.random() < 0.7]
        join(thread(fail, line, rng.uniform(0, 10), rng.uniform(2, 16)) for line in lines)

    def hijack(self):
        taken = [c for c in self.victims if self.rng.random() < (0.5 if "serve" in c.role else 0.8)]
        cut("hijack", addresses(taken), addresses(self.relays), self.rng.uniform(10, 25))
        OVER.wait(5)

    def parents(self):
        """Clients lose most of the servers at once."""
        servers = [each for each in self.victims if "serve" in each.role]
        lost, some = self.rng.sample(servers, len(servers) * 2 // 3), self._some(10)
        cut("parents", addresses(some), addresses(lost), self._span() + 6)

    def mesh(self):
        relays = self.rng.sample(self.relays, len(self.relays))
        count = self.rng.randint(1, max(len(relays) // 2, 1))
        left, right = relays[:count], relays[count:]
        kind = self.rng.choice(["split", "split", "one-way", "bridged", "world", "dead"])
        if kind == "bridged":
            right = right[1:]
        elif kind == "dead":
            left, right = relays[:1], relays[1:] + self.world.clients
        elif kind == "world":
            clients = self.rng.sample(self.world.clients, len(self.world.clients))
            left, right = left + clients[::2], right + clients[1::2]
        seconds = self._span() + self.rng.choice([0, 6])
        cut(f"mesh-{kind}", addresses(left), addresses(right), seconds, kind != "one-way")

    def dark(self):
        """Half of the pools hear nobody, and go on mining."""
        pools = [each for each in self.victims if "pool" in each.role]
        pools, number = self.rng.sample(pools, (len(pools) + 1) // 2), next(NUMBERS)
        if not OVER.wait(self.rng.uniform(5, 15)):
            note("dark", id=number, pools=[each.name for each in pools])
            cut("dark", addresses(pools), self.everyone, self.rng.choice([8, 22, 36]), True, number)
            OVER.wait(15)

    def throttle(self):
        """Policers stand between some clients and most or all relays, in one direction."""
        some = addresses(self._some(4))
        relays = addresses(self.rng.sample(self.relays, len(self.relays) - self.rng.randrange(2)))
        rate = self.rng.choice([20, 60, 150, 400])
        action = f"limit rate over {rate} kbytes/second drop"
        ends = (some, relays) if self.rng.random() < 0.6 else (relays, some)
        network.spoil("throttled", action, *ends, self.rng.uniform(5, 20))

    def liar(self):
        """A server or a relay sends the clients wrong bytes, in some or all of its data."""
        liar = self.rng.choice(self.relays + [c for c in self.victims if "serve" in c.role] * 2)
        action = f"udp length > 700 numgen random mod {self.rng.choice([1, 10, 200])} 0"
        action += " @th,4800,32 set 0x600d1e55"
        network.spoil("altered", action, addresses([liar]), addresses(self.victims), 15)

    @alone
    def _move_ports(self, client):
        """As a NAT that has forgotten its entries."""
        flip, lines = self.rng.randrange(1, 4096), []
        for way, port in WAYS:
            lines += [
                f"{way} {client.name} {port} >= {FIRST_CHOSEN_PORT} {port} set {port} ^ {flip}"
            ]
        note("spoiled", who=client.name, what="new outside ports", since=0, pairs=[])
        with network.rules(*lines):
            OVER.wait(self._span() + 2)

    @alone
    def _spoil_ports(self, client):
        """As a NAT whose entries lead nowhere. Only a new port helps."""
        sockets = open(f"/proc/{client.process.pid}/net/udp").read()
        ports = {int(port, 16) for port in re.findall(r"\d: \w{8}:(\w{4})", sockets)}
        ports = [str(port) for port in ports if port >= FIRST_CHOSEN_PORT] or ["1"]
        lines = [f"{way} {client.name} {port} {network.as_set(ports)} drop" for way, port in WAYS]
        with network.rules(*lines):
            with network.excused("dead ports", client.addresses, self.everyone):
                OVER.wait(PORT_TRIAL_S)
            OVER.wait(12)

    def port(self):
        self.rng.choice([self._move_ports, self._spoil_ports])(self.rng.choice(self.victims))

    @alone
    def _fill(self, host):
        host.fill_disk(self._span() + 2)

    def full(self):
        bridges = [each for each in self.victims if {"bridge", "state"} <= each.role]
        self._fill(self.rng.choice(self.relays + bridges))

    @alone
    def _twin(self, host):
        time.sleep(1)
        host.start_twin()

    def twin(self):
        """A second program is started with the same directory."""
        self._twin(self.rng.choice(self.relays + [c for c in self.victims if "state" in c.role]))

    def _anyone(self):
        return self.rng.choice(self.relays if self.rng.random() < 0.5 else self.world.clients)

    def loss(self):
        with network.lossy(self._anyone(), self.rng.choice([2, 5, 10, 20])):
            OVER.wait(self.rng.uniform(5, 20))

    def slow(self):
        host = self._anyone()
        rates = [50, 100, 200] if host in self.relays else [6, 10, 20]
        with network.slow(host, self.rng.choice(rates)):
            OVER.wait(self.rng.uniform(5, 20))

    def _bulk(self, depth, length):
        if not OVER.wait(self.rng.uniform(10, 25)):
            steady = self.world.clients[0]
            note("weak", who="all", what=f"bulk{length}")
            parent = lineage(BLOCKS[steady.tip])[:-2][: depth + 1][-1]
            load.submit(steady, branch(parent, length, 2), timeout=30)
            note("strong", who="all", what=f"bulk{length}")

    def deep(self):
        depth = self.rng.choice([20, 60, 99, 105, 130])
        self._bulk(depth, depth + 8)

    def burst(self):
        self._bulk(0, self.rng.choice([20, 110, 250, 700]))

    def upgrade(self):
        """In the manual's order: one relay at a time, the servers, and then half of the rest."""
        servers = [each for each in self.victims if "serve" in each.role]
        others = [each for each in self.victims if each not in servers]
        others = [c for i, c in enumerate(others) if i % 2 == self.world.args.seed % 2]
        for host in self.relays + servers + others:
            if host.bin != BIN and not OVER.wait(4 if host in self.relays else 1):
                with host.busy:
                    host.end(signal.SIGTERM)
                    host.bin = BIN
                    host.start(host.change_disk("kept"))
                    time.sleep(0.3)
                    if host in self.relays:
                        soon(host.is_ready, 30)


NAMES = [name for name in vars(Faults) if not name.startswith("_")]


def start_faults(world):
    def repeat(faults, name):
        while not OVER.wait(faults.rng.uniform(0.5, 7) * world.args.calm):
            getattr(faults, name)()

    return [
        thread(repeat, Faults(world, f"{world.args.seed}/{name}/{number}"), name)
        for name in world.args.faults
        for number in range(AT_ONCE.get(name, 1))
    ]
