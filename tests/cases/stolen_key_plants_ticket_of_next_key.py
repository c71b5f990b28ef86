#!/usr/bin/python3
"""All that a removed key has issued must be refused. Relay 0 has a next key listed, whose secret is
offline, as the manual advises. Its current key is stolen. The thief, on a node's path, "renews" the
node's ticket with one that names the next key and has a secret of the thief's choice. The operator
promotes the next key by a signed edition, and the node takes that. Then the thief cuts the node
off, and answers its polls with "nothing is new". It must be `stale` within 5 s, or have the next
block.

With --control the thief's ticket names the stolen key.
"""
import ctypes
import hashlib
import os
import select
import shutil
import time

from kit import chain, wire
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, until, verdict
from kit.operators import (
    add_setting,
    edit,
    give_own_rosters,
    home,
    is_ready,
    keygen,
    own,
    publish,
    reload,
    save,
    set_keys,
    sign,
)
from kit.wire import POLL, POLL_REPLY, TO_CLIENT, WELCOME, Session, payload_of, ticket_pad

PATHS = [("127.0.1.1", 9400), ("127.0.1.2", 9400)]
RELAYS = [("127.0.2.1", 9400), ("127.0.2.2", 9400)]
VICTIM, PLANTED = "127.0.9.1", os.urandom(16)


def master_of(key_file):
    signing = ctypes.create_string_buffer(64)
    seed = bytes.fromhex(key_file.read_text().split()[-1])
    wire.call("crypto_sign_seed_keypair", 32, signing, seed)
    return hashlib.blake2b(b"tessera tickets", key=signing.raw, digest_size=16).digest()


class Thief:
    """It passes datagrams on, but answers the polls of its own ticket with what it last heard."""

    def __init__(self, master, epoch):
        self.master, self.epoch, self.ticket, self.announcement = master, epoch, None, b""
        self.plants, self.cuts, self.told, self.sent = False, False, 0, 0
        self.doors, self.ways = [wire.udp(path) for path in PATHS], {}
        wire.thread(self.run)

    def hear(self, kind, payload):
        if kind == POLL_REPLY and payload[12] == 2 and not self.cuts:
            self.announcement = payload[14:]

    def send(self, ticket, secret, kind, payload, node):
        session = Session(ticket, secret)
        session.counter = self.sent = self.sent + 1
        self.doors[0].sendto(session.seal(kind | TO_CLIENT, payload), node)

    def on_poll(self, datagram, node):
        ticket = datagram[8:20] + datagram[2:4]
        if self.plants and not self.ticket:
            self.ticket = ticket[:8] + bytes([ticket[8] ^ 1]) + ticket[9:12] + self.epoch
            secret = ticket_pad(self.master, ticket)
            hidden = bytes(a ^ b for a, b in zip(PLANTED, ticket_pad(secret, self.ticket)))
            self.send(ticket, secret, WELCOME, self.ticket + bytes(2) + hidden + b"pass", node)
        elif ticket == self.ticket:
            self.told += self.cuts
            news = b"\1\0" if self.cuts else b"\2\0" + self.announcement
            self.send(ticket, PLANTED, POLL_REPLY, payload_of(datagram)[:8] + b"pass" + news, node)

    def run(self):
        while True:
            back = {way: ends for ends, way in self.ways.items()}
            for port in select.select([*self.doors, *back], [], [])[0]:
                datagram, sender = port.recvfrom(2000)
                i, node = back.get(port) or (self.doors.index(port), sender)
                if port not in back and (i, node[0], datagram[1]) == (0, VICTIM, POLL):
                    self.on_poll(datagram, node)
                if self.cuts and node[0] == VICTIM:
                    continue
                if port in back:
                    self.doors[i].sendto(datagram, node)
                elif datagram[8:20] + datagram[2:4] != self.ticket:
                    if (i, node) not in self.ways:
                        self.ways[i, node] = wire.udp((node[0], 0))
                    self.ways[i, node].sendto(datagram, RELAYS[i])


init()
for i in 0, 1:
    edit(ROSTER, "move", "--relay", i, "--address", "%s:%d" % PATHS[i])
    add_setting(i, 'listen = ["%s:%d"]' % RELAYS[i])
stolen, following = wire.relay_entry(0)["key"], keygen(DIR / "offline.key")
edit(ROSTER, "next-key", "--relay", 0, "--key", following)
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
give_own_rosters(2)
shutil.copy(ROSTER, DIR / "first.toml")
thief = Thief(master_of(home(0) / "relay.key"), bytes.fromhex(stolen if CONTROL else following)[:2])
relay(0), relay(1)
assert ready()
blocks = chain.empty_chain(2)
save(blocks[:1])
node = Run("--bind", VICTIM, "--state", DIR / "state", roster=DIR / "first.toml")
assert until(lambda: node.at(blocks[0]), 10)
wire.Node(0, "127.0.8.1", thief.hear)
assert until(lambda: thief.announcement, 5)
thief.plants = True
assert until(lambda: thief.ticket, 5)

edit(ROSTER, "promote", "--relay", 0)
publish(1, [1])
shutil.copy(ROSTER, own(0))
set_keys(0, str(DIR / "offline.key"))
reload(0)
assert until(lambda: node.of("roster"), 15), node.lines
assert until(lambda: is_ready(0), 10)
wire.Node(0, "127.0.8.2", thief.hear)
time.sleep(8)
assert node.at(blocks[0])

thief.cuts = True
save(blocks[1:])
knows = until(lambda: node.state() != "fresh" or node.at(blocks[1]), 20)
verdict(
    knows,
    f"the node has taken {node.of('roster')[-1]}. Since the cut the thief answered {thief.told}"
    f" polls. The node is {node.state()}{'' if knows else ' after 20 s'}, and has the block:"
    f" {node.at(blocks[1])}",
)
