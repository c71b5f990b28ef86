#!/usr/bin/python3
"""After a revocation, "whatever a removed key has signed or issued is refused from then on".

One announcement with false work, signed with relay 2's key, is shown to it by an ordinary
client. The operator follows roster.md, "A stolen key", to its end. Relay 2 must then be ready
again. --control shows it no announcement.
"""
import ctypes
import shutil
import time

from kit import chain, wire
from kit.harness import CONTROL, ROSTER, ready, relay, verdict
from kit.operators import (
    edit,
    headline,
    height,
    home,
    is_ready,
    keygen,
    network,
    own,
    publish,
    reload,
    save,
    set_keys,
    soon,
    stop,
)

network(3, signed=True)
running = [relay(i) for i in range(3)]
assert ready(relays=3)
some = chain.empty_chain(8)
save(some[:5])
thief = wire.StandInRelay.__new__(wire.StandInRelay)
thief.id, thief.key, thief.blocks, thief.first_height, thief.first_work = (
    2,
    ctypes.create_string_buffer(64),
    [some[4].raw],
    5,
    2**200,
)
wire.call(
    "crypto_sign_seed_keypair",
    32,
    thief.key,
    bytes.fromhex((home(2) / "relay.key").read_text().split()[-1]),
)
if not CONTROL:
    wire.Node(2, "127.0.0.9").send(0x21, thief.announcement())
time.sleep(1)

edit(ROSTER, "next-key", "--relay", 2, "--key", keygen(home(2) / "new.key"))
edit(ROSTER, "promote", "--relay", 2)
publish(0, (0, 1))
shutil.copy(ROSTER, own(2))
set_keys(2, "new.key")
reload(2)
save(some[5:], "--relay", 0)
reloaded = soon(lambda: is_ready(2), 10)
stop(running[2])
relay(2)
restarted = soon(lambda: is_ready(2), 10)
verdict(
    reloaded and restarted,
    (
        f"with its new key relay 2 is ready: {reloaded}; after a restart: {restarted}; it has"
        f" {height(2)} of 8 blocks, and says: {headline(2)}"
    ),
)
