#!/usr/bin/python3
"""The bridge must give its node each block, and pass on a pool's calls, while one name server of
two is down.

`--node-rpc` names the node. The first server in resolv.conf stops answering, so each look-up
takes the resolver's usual 5 s, and then succeeds at the second. Pool software asks for a
template twice a second, as pools poll, and gives each call up after 10 s. After 15 s of that, a
block comes from the relays. The node must have it within 20 s: the look-up's own 5 s are allowed
three times over. --control keeps the name server down, but leaves the pool's polling out.
"""
import json
import socket
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from kit.harness import (
    CONTROL,
    DIR,
    blocks,
    bridge,
    output,
    sh,
    sha2,
    submit,
    until,
    verdict,
)

first_is_down, got = False, {}


def name_server(address, may_fail):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, asker = server.recvfrom(512)
        if may_fail and first_is_down:
            continue
        question = query[12 : query.index(b"\0", 12) + 5]
        answer = (
            b"\xc0\x0c\0\1\0\1\0\0\x0e\x10\0\4\x7f\0\0\1" if question[-4:-2] == b"\0\1" else b""
        )
        server.sendto(
            query[:2] + b"\x81\x80\0\1\0" + bytes([len(answer) > 0]) + bytes(4) + question + answer,
            asker,
        )


class Node(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        call = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if call["method"] == "submitblock":
            got.setdefault(
                sha2(bytes.fromhex(call["params"][0][:160]))[::-1].hex(), time.monotonic()
            )
        body = json.dumps(
            {
                "result": None if call["method"] == "submitblock" else {},
                "error": None,
                "id": call["id"],
            }
        ).encode()
        self.send_response(200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


answered = []


def ask_for_template():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        answered.append(
            opener.open(
                "http://127.0.0.1:8404", b'{"id":1,"method":"getblocktemplate","params":[]}', 10
            ).status
            == 200
        )
    except OSError:
        answered.append(False)


def poll():
    while True:
        threading.Thread(target=ask_for_template, daemon=True).start()
        time.sleep(0.5)


(DIR / "resolv.conf").write_text("nameserver 127.0.0.71\nnameserver 127.0.0.72\n")
sh(f"mount --bind {DIR}/resolv.conf /etc/resolv.conf")  # in this case's own mount namespace
for arguments in [("127.0.0.71", True), ("127.0.0.72", False)]:
    threading.Thread(target=name_server, args=arguments, daemon=True).start()
threading.Thread(
    target=ThreadingHTTPServer(("127.0.0.1", 8332), Node).serve_forever, daemon=True
).start()
bridge("--node-rpc", "http://node.pool.test:8332")
chain = blocks(1000)
block, raw = next(chain)
assert submit(raw).returncode == 0 and until(lambda: block in got, 5)

first_is_down = True
if not CONTROL:
    threading.Thread(target=poll, daemon=True).start()
time.sleep(15)
block, raw = next(chain)
assert submit(raw).returncode == 0
began = time.monotonic()
until(lambda: block in got, 60)
took = got.get(block, time.monotonic()) - began
verdict(
    took < 20,
    (
        f"the node {'had the block' if block in got else 'still lacked the block'} after"
        f" {took:.0f} s; {sum(answered)} of {len(answered)} template calls were answered; the"
        f" bridge's last line: {output('bridge').splitlines()[-1]}"
    ),
)
