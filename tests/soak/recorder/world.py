"""All hosts of a run: how they are set up and started, and what they are asked in the end."""
import itertools
import json
import re
import shutil
import time

from kit.disks import small_disk
from kit.harness import DIR, ROSTER, init, start, until
from kit.meters import like_tessera
from recorder import blocks, distance, load, network, power
from recorder.clients import WITHOUT_UDP, Client, digests
from recorder.faults import addresses
from recorder.hosts import ROOM_MB, Relay
from recorder.log import join, note, thread
from recorder.network import as_set
from recorder.nodes import start_node
from recorder.readers import start_readers
from recorder.validators import start_validator

# Offsets from the UDP header, in bits: a datagram's type, and the key that issued its ticket.
TYPE, TICKET_KEY = "meta l4proto udp @th,72,8", "@th,80,16"


class World:
    """Client 0 is never harmed, and gives the first and the last blocks."""

    def __init__(self, args):
        self.args, self.base = args, None
        init(args.relays, pools=args.clients)
        like_tessera()
        network.make_router()
        self.relays = [Relay(i, 2 * (i < args.sites)) for i in range(args.relays)]
        self.fronts = [front for relay in self.relays for front in relay.fronts]
        self._write_addresses()
        roles = itertools.chain(["watch only pool"], itertools.cycle(args.roles.split(",")))
        keys = sorted(ROSTER.parent.glob("pool*.key"))
        self.clients = [Client(i, set(next(roles).split()), key) for i, key in enumerate(keys)]
        for client in self.clients:
            client.meet(self.clients)
        if {"power", "blackout"} & set(args.faults):
            env = power.uneven_syncs(args.sync_ms, args.lying_disks)
            for host in self.relays + self._with("state"):
                host.use_real_disks(env)
        elif "full" in args.faults:
            for host in self.relays + self._with("bridge"):
                small_disk(host.first, ROOM_MB)
        for relay in self.relays:
            relay.configure([self._shares()] + [f"uplink_mbit = {args.uplink}"] * bool(args.uplink))
            if args.validators:
                start_validator(relay)
        if args.far:
            distance.spread(self.relays + self.fronts + self.clients, args.far, args.seed)
        for host in self.relays + self.clients:
            host.bin = args.old or host.bin
        network.block_udp(addresses(self._with(*WITHOUT_UDP)))
        self.packets = network.count_packets(self._matches())
        self._describe()

    def _with(self, *words):
        return [client for client in self.clients if client.role & set(words)]

    def _shares(self):
        numbers = [each.key.stem[5:] or 0 for each in self._with("pool")]
        shares = ", ".join(f"pool-{n} = {999 // len(numbers) / 10}" for n in numbers)
        return f"pool_percent = {{ {shares} }}"

    def _write_addresses(self):
        head, *entries = ROSTER.read_text().split("[[relay]]")
        for i, relay in enumerate(self.relays):
            public = json.dumps([f"{address}:8400" for address in addresses([relay])])
            lines = f'addresses = {public}\nmesh_addresses = ["{relay.addresses[0]}:8401"]'
            entries[i] = re.sub("addresses = .*\nmesh_addresses = .*", lines, entries[i])
        ROSTER.write_text("[[relay]]".join([head, *entries]))

    def _matches(self):
        def sent_by(word):
            return (
                f"meta l4proto udp ip saddr {as_set([c.addresses[-1] for c in self._with(word)])}"
            )

        relays = as_set(addresses(self.relays))
        as_pool = f"{TYPE} >= 0x10 {TYPE} < 0x60 {TICKET_KEY} 0"
        return {
            "datagrams": "meta l4proto udp",
            "TCP packets to clients": f"meta l4proto tcp ip daddr != {relays}",
            "stripes pushed by servers": f"{sent_by('serve')} {TYPE} {{ 0x76, 0xf6 }}",
            "recipes pushed by relays": f"ip saddr {relays} {TYPE} 0xbb",
            "oversized": "udp length > 1240",
            "strayed": f"{sent_by('only')} ip daddr != {relays}",
            "unproxied": sent_by("proxy"),
            "unhidden": f"{sent_by('hidden')} ip daddr {relays} {as_pool}",
        }

    def _describe(self):
        note(
            "setup",
            args={**vars(self.args), "out": None, "old": bool(self.args.old)},
            now=time.time(),
            genesis=blocks.GENESIS.hash,
            first_time=blocks.chain.START,
            addresses={h.name: h.addresses for h in self.relays + self.fronts + self.clients},
            fronts={relay.name: [each.name for each in relay.fronts] for relay in self.relays},
            roles={client.name: sorted(client.role) for client in self.clients},
            named={client.name: [each.name for each in client.named] for client in self.clients},
        )

    def start(self):
        for machine in self.relays + self.fronts:
            machine.start("empty")
        assert until(lambda: all(each.is_ready() for each in self.relays + self.fronts), 60)
        first = blocks.branch(blocks.GENESIS, blocks.BASE_HEIGHT)
        assert load.submit(self.clients[0], first, timeout=60) == 0
        assert until(
            lambda: all(r.status()["tip"]["hash"] == first[-1].hash for r in self.relays), 60
        )
        self.base, args = first[-1], self.args
        mean = (400 + args.big * args.big_weight) / (7 + args.big_weight)
        blocks.transactions(0, int(args.seconds / args.every * mean))  # Signing takes time.
        for client in self.clients:
            client.start("empty")
            start_node(client, self.base)
            start_readers(client, self.base)
        time.sleep(6)

    def finish(self):
        """Lets everyone recover, settles any race, and asks where each stands."""
        time.sleep(14)
        tips = [blocks.BLOCKS.get(client.tip, self.base) for client in self.clients]
        tip = max(tips, key=lambda block: block.height)
        for _ in range(2):
            load.submit(self.clients[0], [tip := blocks.make(tip, 5)])
            time.sleep(1)
        time.sleep(8)
        for host in self.relays + self.fronts + self._with("state"):
            note("final", who=host.name, status=host.status())
        note("end")
        note("wire", packets=self.packets())
        join(thread(self._audit, relay, tip.height) for relay in self.relays)
        for relay in self.relays:
            relay.note_trace()

    def _audit(self, relay, height):
        """Reads the whole chain back, as a new client that reaches only this relay."""
        roster, files = DIR / f"audit-{relay.name}.toml", DIR / f"audit-{relay.name}"
        others = rf"10\.(\d+)\.(?!{relay.number}\.)(\d+)\.2:"
        roster.write_text(re.sub(others, r"127.99.\1.\2:", ROSTER.read_text()))
        flags = "--roster", roster, "--relays-only", "--blocks", files, "--history", 100_000
        client = start(files.name, "tessera-client", "follow", *flags)
        until(lambda: len(list(files.glob("*.raw"))) >= height, 40)
        time.sleep(2)
        client.terminate()
        client.wait()
        note("audit", who=relay.name, files=digests(files))
        shutil.rmtree(files)
