#!/usr/bin/python3
"""A call that the bridge passes on must mean to the node what it would mean if sent directly (K21).

1. bcoin builds a transaction with three outputs by `createrawtransaction`. Through the bridge it
must be the same transaction. 2. A payout's amounts, with eight decimals each, must reach the
node with the same decimal values: Bitcoin Core reads the digits and refuses a ninth decimal as
"Invalid amount". A recording stand-in takes this call. With --control the outputs are in
alphabetical order and the amounts are round.
"""
import json
import threading
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kit.bridges import call, credentials, node, node_rpc, post, start_bridge
from kit.harness import CONTROL, init, ready, relay, sha2, verdict

seen = []


class Recorder(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        seen.append(self.rfile.read(int(self.headers["content-length"])).decode())
        body = b'{"result":"txid","error":null,"id":1}'
        self.send_response(200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


def address(n):
    data = bytes([0x3C]) + bytes([n]) * 20
    number, text = int.from_bytes(data + sha2(data)[:4], "big"), ""
    while number:
        number, digit = divmod(number, 58)
        text = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[digit] + text
    return text


threading.Thread(
    target=ThreadingHTTPServer(("127.0.0.1", 9001), Recorder).serve_forever, daemon=True
).start()
init()
relay(0)
relay(1)
assert ready()
node(9000)
start_bridge("--rpc", 8404, "--rpc-credentials", credentials(), *node_rpc(9000))
start_bridge(
    "--rpc",
    8414,
    "--rpc-credentials",
    credentials(),
    "--listen",
    8413,
    *node_rpc(9001),
    label="second",
)

payees = sorted(map(address, (10, 100, 200)), reverse=not CONTROL)
params = [{"txid": "11" * 32, "vout": 0}], {payee: 1 + i for i, payee in enumerate(payees)}
direct, bridged = (call(port, "createrawtransaction", *params) for port in (9000, 8404))
assert isinstance(direct, str), direct

amounts = ["0.50000000", "1.25000000"] if CONTROL else ["0.00410276", "0.57855761", "0.59633100"]
post(
    8414,
    '{"id":1,"method":"sendmany","params":["",{'
    + ",".join(f'"{address(i)}":{a}' for i, a in enumerate(amounts))
    + "}]}",
)
got = json.loads(seen[-1], parse_float=Decimal)["params"][1]
changed = [
    f"{a} -> {got[address(i)]}" for i, a in enumerate(amounts) if got[address(i)] != Decimal(a)
]
verdict(
    direct == bridged and not changed,
    (
        f"createrawtransaction gives the same transaction: {direct == bridged}; amounts changed:"
        f" {changed}"
    ),
)
