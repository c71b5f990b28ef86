#!/usr/bin/python3
"""A pool that mines nothing cannot hold deposits. A pool with a stated 60% submits only to its
node. Another keeps claiming those blocks afterwards, and signs nothing else. One relay gets a new
disk, and another is restarted. All miners stay on the tip, so new blocks must become safe. A relay
hears its peers 2 s after its start.

--control: the first relay keeps its disk.
"""
import ctypes
import shutil
import time

from kit import chain, wire
from kit.bridges import relay_height
from kit.deposits import Exchange, Pool, are_fresh, network_at, start_relays
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, sh, until, verdict
from kit.operators import add_setting, cut_link, home, stop
from kit.peer_node import PeerNode
from kit.sessions import pool_key, pool_session

ALIVE, LIFE, SITE = 0x6F, 0x70, wire.u32(1)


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
names = [table.split('"')[1] for table in ROSTER.read_text().split("[[pool]]")[1:]]
for i in range(3):
    add_setting(i, f'pool_percent = {{ "{names[0]}" = 60 }}')
relays = start_relays(3)
large, small = Pool("large", "--bind", "127.1.0.1"), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
node = PeerNode()
node.connect(large.port + 1)
blocks = chain.empty_chain(106)
for block in blocks[:100]:
    node.take(block.raw) if block.height % 5 < 3 else small.mine(block)
    assert until(lambda: node.tip() == block.hash and relay_height(0) == block.height, 10)
exchange = Exchange(101)
assert exchange.shows(20, safe_height=100, hold=None), exchange.risks()

keep_claiming(2, [block for block in blocks[:100] if block.height % 5 < 3], range(3))
for i in 1, 2:
    stop(relays[i])
    if i == 1 and not CONTROL:
        shutil.rmtree(home(i) / "data")
    for peer in {0, 1, 2} - {i}:
        cut_link(i, peer)
    relay(i)
    time.sleep(2)
    sh("nft delete table inet cut")
    assert ready(30, 3)
    time.sleep(3)
small.mine(*blocks[100:])
good = exchange.shows(30, safe_height=106, hold=None)
verdict(good, (exchange.risks()[-2:], [network_at(i)["dark_pools"] for i in range(3)]))
