#!/usr/bin/python3
"""`--node-rpc` must give the node the new tip and its branch, all of which lie within 100 blocks of
that tip.

The `tessera` preset. A branch of 36 blocks replaces one of 141. With --control one of 20
replaces one of 77.
"""
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kit.harness import (
    CONTROL,
    ROSTER,
    output,
    ready,
    relay,
    sha2,
    start,
    until,
    verdict,
)
from kit.preset_chain import KNOWN, give, grow, init_preset, mine, rivals

base, slow, quick = rivals()
loser = [slow] + grow(slow, 76 if CONTROL else 140)
winner = [quick]
while winner[-1].work <= loser[-1].work:
    winner.append(mine(winner[-1], tag=1))
held = {block.hash for block in base}


class Node(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        call, result = json.loads(self.rfile.read(int(self.headers["content-length"]))), None
        if call["method"] == "submitblock":
            block = KNOWN[sha2(bytes.fromhex(call["params"][0][:160]))[::-1].hex()]
            if block.hash in held:
                result = "duplicate"
            elif block.parent.hash in held:
                held.add(block.hash)
            else:
                result = "prev-blk-not-found"
        body = json.dumps({"result": result, "error": None, "id": call.get("id")}).encode()
        self.send_response(200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


threading.Thread(
    target=ThreadingHTTPServer(("127.0.0.1", 9000), Node).serve_forever, daemon=True
).start()

init_preset()
relay(0)
relay(1)
assert ready()
assert give(base).returncode == 0
start(
    "bridge", "tessera-client", "bridge", "--roster", ROSTER, "--node-rpc", "http://127.0.0.1:9000"
)
assert until(lambda: f"tip {base[-1].hash}" in output("bridge"), 10)
for i in range(0, len(loser), 10):
    assert give(some := loser[i : i + 10]).returncode == 0 and until(
        lambda: some[-1].hash in held, 10
    )
assert give(winner).returncode == 0 and until(
    lambda: f"tip {winner[-1].hash}" in output("bridge"), 10
)
until(lambda: winner[-1].hash in held, 15)
verdict(
    winner[-1].hash in held,
    (
        f"the bridge's tip went from {loser[-1].height} to {winner[-1].height}; the node has"
        f" {sum(block.hash in held for block in winner)} of the winner's {len(winner)} blocks"
    ),
)
