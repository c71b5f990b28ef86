#!/usr/bin/python3
"""A stolen key's thief loses a node's session once the key is changed and the node is upgraded.
A front is stolen, and the key is changed by the manual, while the node runs 0.6.0. The node is then
upgraded, and keeps its --state. The thief, on its path, answers its polls with "nothing is new".
The node must be `stale` within 5 s, or have the next block.

TESSERA_OLD_BUILD names a build of 0.6.0. With --control the node is upgraded before the change.
"""
import os
import select
import signal
import sys
import time
from pathlib import Path

from kit import followers
from kit.fronts import Node, Site
from kit.harness import BIN, CONTROL, DIR, ROSTER, SKIPPED, known_bug, until, verdict
from kit.meters import child
from kit.operators import edit, home, keygen, reload, set_keys, stop
from kit.wire import (
    POLL,
    POLL_REPLY,
    TO_CLIENT,
    WELCOME,
    Session,
    payload_of,
    siphash,
    thread,
    ticket_pad,
    udp,
)

if "TESSERA_OLD_BUILD" not in os.environ:
    print("skipped: it needs TESSERA_OLD_BUILD")
    sys.exit(SKIPPED)
known_bug("client-5514")
OLD = Path(os.environ["TESSERA_OLD_BUILD"]).resolve() / "bin"
RELAY, PATH = ("10.9.0.2", 8400), ("10.8.0.1", 9400)


def ticket_of(datagram):
    return datagram[8:20] + datagram[2:4]


class Thief:
    """It passes all datagrams on, until it `lies`."""

    def __init__(self, loot):
        self.loot, self.secrets, self.lies, self.told = loot, {}, False, 0
        self.door, self.ways = udp(PATH), {}
        thread(self.run)

    def secret_of(self, datagram):
        """A master secret lies before its key's epoch. A guess counts if it opens the datagram."""
        ticket, at = ticket_of(datagram), -1
        while ticket not in self.secrets and ticket[12:] != bytes(2):
            if (at := self.loot.find(ticket[12:] + bytes(6), at + 1)) < 0:
                break
            guess = ticket_pad(self.loot[max(at - 16, 0) :][:16], ticket)
            if siphash(guess, datagram[:-8]) == datagram[-8:]:
                self.secrets[ticket] = guess
        return self.secrets.get(ticket)

    def opens(self, datagram):
        if datagram[1] == WELCOME | TO_CLIENT and (old := self.secret_of(datagram)):
            welcome = payload_of(datagram)
            pad = ticket_pad(old, welcome)
            self.secrets[welcome[:14]] = bytes(a ^ b for a, b in zip(welcome[16:32], pad))
            return True

    def from_relay(self, datagram, node):
        self.opens(datagram)
        if not self.lies:
            self.door.sendto(datagram, node)

    def from_node(self, datagram, node):
        if not self.lies:
            self.secret_of(datagram)
            if node not in self.ways:
                self.ways[node] = udp((node[0], 0))
            self.ways[node].sendto(datagram, RELAY)
        elif datagram[1] == POLL and (secret := self.secret_of(datagram)):
            self.told += 1
            session = Session(ticket_of(datagram), secret)
            session.counter = self.told
            unchanged = payload_of(datagram)[:8] + datagram[4:8] + b"\1\0"
            self.door.sendto(session.seal(POLL_REPLY | TO_CLIENT, unchanged), node)

    def run(self):
        while True:
            nodes = {way: node for node, way in self.ways.items()}
            for port in select.select([self.door, *nodes], [], [])[0]:
                datagram, sender = port.recvfrom(2000)
                if port is self.door:
                    self.from_node(datagram, sender)
                else:
                    self.from_relay(datagram, nodes[port])


def hand_out(*step):
    for roster in ROSTER, site.roster:
        edit(roster, *step, "--relay", 0)
    reload(0)
    reload(1)
    time.sleep(4)
    node.process.send_signal(signal.SIGHUP)
    time.sleep(1)


def node_of(programs):
    followers.BIN = programs
    return Node(site, 0, "--state", DIR / "state")


site = Site(2)
edit(site.roster, "move", "--relay", 0, "--address", "%s:%d" % PATH)
held = Path(f"/proc/{child(site.processes[1], 'tessera-front')}/fd").iterdir()
thief = Thief(next(f for f in held if "tessera-keyring" in os.readlink(f)).read_bytes()[:4096])
node = node_of(BIN if CONTROL else OLD)
site.mine(1000)
assert until(lambda: node.at(site.tip), 10)

site.revoke(1)
stop(site.processes[1])
public = keygen(home(0) / "new.key")
set_keys(0, "relay.key", "new.key")
reload(0)
hand_out("next-key", "--key", public)
hand_out("promote")
set_keys(0, "new.key")
reload(0)
(home(0) / "relay.key").unlink()
node.end()
node = node_of(BIN)
site.mine(1000)
assert until(lambda: node.at(site.tip), 10)

thief.lies = True
site.mine(1000)
knows = until(lambda: node.state() != "fresh" or node.at(site.tip), 20)
verdict(
    knows,
    f"after the key change and the upgrade the thief answered {thief.told} polls. The node is"
    f" {node.state()}{'' if knows else ' after 20 s'}, and has the block: {node.at(site.tip)}",
    bounded=node.process.poll() is None,
)
