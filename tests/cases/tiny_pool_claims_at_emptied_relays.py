#!/usr/bin/python3
"""A pool keeps the blocks that it has claimed. A pool that has mined nothing keeps claiming the 60
blocks of another, while two relays of three get a new disk, one after the other. The large pool is
then cut off, a deposit gets six blocks, and that pool returns with a branch that undoes them.
A relay hears its peers 2 s after its start.

--control: the two relays are restarted with their disks.
"""
import ctypes
import shutil
import time

from kit import chain, wire
from kit.deposits import Exchange, Pool, are_fresh, double_spend, network_at, start_relays
from kit.harness import CONTROL, DIR, init, ready, relay, sh, until, verdict
from kit.neighbours import RELAYS, cut, heal
from kit.operators import cut_link, home, stop
from kit.sessions import pool_key, pool_session

LARGE, ALIVE, LIFE = "127.1.0.1", 0x6F, 0x70
SITE = wire.u32(int.from_bytes(wire.siphash(bytes(16), b"s")[:4], "little") | 1)


def keep_claiming(pool, blocks, relays):
    """Five times a second, that pool tells each relay that it has mined these blocks."""
    key, seed = ctypes.create_string_buffer(64), pool_key(pool).read_text().split()[-1]
    wire.call("crypto_sign_seed_keypair", 32, key, bytes.fromhex(seed))
    claims, socket = [], wire.udp(("127.6.0.1", 0))
    for block in blocks:
        life = bytes.fromhex(block.hash)[::-1] + SITE + b"\1"
        text = bytes([1, LIFE]) + wire.GENESIS_HEADER + life
        size = ctypes.c_uint64(len(text))
        claims.append(life + wire.call("crypto_sign_detached", 64, None, text, size, key))
    sessions = {wire.relay_address(i): pool_session(pool, i) for i in relays}

    def work():
        for _ in range(300):
            for address, session in sessions.items():
                for claim in claims:
                    socket.sendto(session.seal(ALIVE, claim + bytes(8)), address)
            time.sleep(0.2)

    wire.thread(work)


init(3, 3)
for number, name in enumerate(("large", "small", "tiny")):
    (DIR / f"{name}.key").symlink_to(pool_key(number))
relays = start_relays(3)
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small, Pool("tiny", "--site", "s", "--bind", "127.3.0.1"))
old = chain.empty_chain(100)
for block in old:
    (large if block.height % 5 < 3 else small).mine(block)
    time.sleep(0.05)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

keep_claiming(2, [block for block in old if block.height % 5 < 3], range(3))
for i in 1, 2:
    stop(relays[i])
    if not CONTROL:
        shutil.rmtree(home(i) / "data")
    for peer in {0, 1, 2} - {i}:
        cut_link(i, peer)
    relay(i)
    time.sleep(2)
    sh("nft delete table inet cut")
    assert ready(30, 3)
    time.sleep(3)

cut(LARGE, RELAYS)
time.sleep(23)
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
small.mine(*paying)
credited = until(lambda: exchange.has_credited(deposit), 10)
dark = [network_at(i)["dark_mining_percent"] for i in range(3)]
heal()
large.mine(*rival)
assert exchange.has_tip(rival[-1], 30)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks(), "dark in the cut:", dark))
