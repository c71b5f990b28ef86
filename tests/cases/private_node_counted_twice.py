#!/usr/bin/python3
"""K35, K34: what a --node-rpc node with no peer but the bridge announces is private, and reaches no
other client.

Two pools each have a private bcoin, and both were given the same transactions. Each node dials
its bridge, which also has

--connect. All UDP is captured. Control: no --connect.
"""
import socket
import threading
import time

from kit import bridges
from kit.bridges import NODE_JS, call, node, node_rpc, save, start_bridge
from kit.chain import empty_chain, spend
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, run, start, until, verdict
from kit.mempool_node import metric

assert (
    run(
        "tessera-lab",
        "init",
        "--dir",
        DIR / "net",
        "--relays",
        2,
        "--chain",
        "regtest",
        "--pools",
        2,
    ).returncode
    == 0
)
relay(0)
relay(1)
assert ready()
made = empty_chain(450)
assert save(made).returncode == 0
bridges.NODE_JS = NODE_JS.replace(
    "listen: false", "listen: true, host: '127.0.0.1', port: rpc + 100"
)
keys = sorted((DIR / "net").glob("pool*.key"))
assert len(keys) == 2
for i, key in enumerate(keys):
    start_bridge(
        "--key",
        key,
        "--listen",
        8410 + i,
        "--metrics",
        8420 + i,
        *node_rpc(9000 + i),
        *([] if CONTROL else ["--connect", f"127.0.0.1:{9100 + i}"]),
        label=f"bridge-{i}",
    )
    node(9000 + i, 8410 + i)
assert until(lambda: all(call(9000 + i, "getblockcount") == 450 for i in (0, 1)), 60)
start("stranger", "tessera-client", "follow", "--roster", ROSTER, "--bind", "127.66.0.1")
time.sleep(4)
tap, seen = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP), []
tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)


def capture():
    while True:
        seen.append(tap.recv(65535))


threading.Thread(target=capture, daemon=True).start()
secret = [spend([b.coinbase.coin(0)], [b.coinbase.values[0] - 50_000]) for b in made[:40]]
for tx in secret:
    for i in (0, 1):
        call(9000 + i, "sendrawtransaction", tx.raw.hex())
time.sleep(15)
assert all(len(call(9000 + i, "getrawmempool")) == len(secret) for i in (0, 1))
assert until(lambda: metric("127.0.0.1:8420", "mempool_transactions") == len(secret), 10)


def leaked(packets):
    data = b"".join(packets)
    return sum(tx.raw[-100:-70] in data for tx in secret)


told, anywhere = leaked(
    p for p in list(seen) if p[16:20] == socket.inet_aton("127.66.0.1")
), leaked(list(seen))
verdict(
    not anywhere,
    (
        f"the nodes count {[call(9000 + i, 'getconnectioncount') for i in (0, 1)]} connections; of"
        f" {len(secret)} transactions {anywhere} were in the clear, and {told} went to a plain"
        " client"
    ),
)
