#!/usr/bin/python3
"""A node keeps its age when a relay changes its key. Relay 0 promotes its next key, and three nodes
join with that. Each gets the promoting roster while its welcome is on the way: the path holds the
welcomes back until then, and loses nothing. Each must then poll with a ticket of the new key that
is as old as its former one.

With --control the welcomes come before the roster.
"""
import select
import signal
import time

from kit import chain, wire
from kit.followers import Run
from kit.harness import CONTROL, ROSTER, init, ready, relay, until, verdict
from kit.operators import add_setting, edit, home, keygen, reload, save, set_keys

PATH, RELAY = ("127.0.1.1", 9400), ("127.0.2.1", 9400)
HOSTS = [f"127.{n}.9.1" for n in range(1, 4)]
admitted, held, holds = {}, [], False


def carry():
    ways = {}
    while True:
        back = {way: node for node, way in ways.items()}
        for port in select.select([door, *back], [], [])[0]:
            datagram, sender = port.recvfrom(2000)
            if port is door:
                if sender not in ways:
                    ways[sender] = wire.udp((sender[0], 0))
                if datagram[1] == wire.POLL:
                    admitted[sender[0], datagram[2:4]] = int.from_bytes(datagram[16:20], "little")
                ways[sender].sendto(datagram, RELAY)
            elif holds and datagram[1:4] == bytes([wire.WELCOME | wire.TO_CLIENT, 0, 0]):
                held.append((datagram, back[port]))
            else:
                door.sendto(datagram, back[port])


def have_tickets(epoch):
    return until(lambda: all((host, epoch) in admitted for host in HOSTS), 20)


init()
edit(ROSTER, "move", "--relay", 0, "--address", "%s:%d" % PATH)
add_setting(0, 'listen = ["%s:%d"]' % RELAY)
following = keygen(home(0) / "new.key")
former, new = bytes.fromhex(wire.relay_entry(0)["key"])[:2], bytes.fromhex(following)[:2]
set_keys(0, "relay.key", "new.key")
edit(ROSTER, "next-key", "--relay", 0, "--key", following)
door = wire.udp(PATH)
wire.thread(carry)
relay(0), relay(1)
assert ready()
save(chain.empty_chain(1))
nodes = [Run("--bind", host) for host in HOSTS]
assert have_tickets(former)
time.sleep(3)

holds = not CONTROL
edit(ROSTER, "promote", "--relay", 0)
reload(0), reload(1)
assert until(lambda: all((h, new) in admitted or h in {n[0] for _, n in held} for h in HOSTS), 20)
for node in nodes:
    node.process.send_signal(signal.SIGHUP)
time.sleep(0.3)
holds = False
for welcome in held:
    door.sendto(*welcome)
assert have_tickets(new)
time.sleep(2)
younger = [admitted[host, new] - admitted[host, former] for host in HOSTS]
verdict(not any(younger), f"each node's ticket is younger by {younger}")
