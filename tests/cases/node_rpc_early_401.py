#!/usr/bin/python3
"""K19: --node-rpc-credentials is read again whenever the node refuses it.

The node, a mock, checks the password before it reads the body and then hangs up, as Go's
net/http (btcd) does. Its password changes, and so does the file. Blocks are 950 kB and the node
is across a 100 Mbit/s link. Control: the blocks are small.
"""
import base64
import json
import socket
import threading
import time

from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, DIR, ROSTER, other_host, output, sh, start, until, verdict
from kit.meters import submit_all

relays_for_other_hosts()
there = other_host(0)
sh(f"{' '.join(there)} tc qdisc add dev eth0 root tbf rate 100mbit burst 64kb latency 50ms")
password, got, refused = "x:old", [], []


def serve(link):
    stream, fields = link.makefile("rb"), {}
    while line := stream.readline().strip():
        name, _, value = line.decode().partition(": ")
        fields[name.lower()] = value
    if fields.get("authorization") == "Basic " + base64.b64encode(password.encode()).decode():
        got.append(json.loads(stream.read(int(fields["content-length"])))["params"][0][:160])
        link.sendall(b'HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n{"result":null}')
    else:
        refused.append(1)
        link.sendall(b"HTTP/1.1 401 Unauthorized\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
        link.shutdown(socket.SHUT_WR)
        time.sleep(0.5)
    stream.close()
    link.close()


server = socket.create_server(("10.9.0.1", 9000))


def accept():
    while True:
        threading.Thread(target=serve, args=[server.accept()[0]], daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
(DIR / "credentials").write_text(password + "\n")
start(
    "bridge",
    "tessera-client",
    "bridge",
    "--roster",
    ROSTER,
    "--node-rpc",
    "http://10.9.0.1:9000",
    "--node-rpc-credentials",
    DIR / "credentials",
    before=there,
)
assert until(lambda: "status: fresh" in output("bridge"), 15)
made = padded_chain(3, 100 if CONTROL else 950_000)
submit_all(made[:1])
assert until(lambda: got, 10)
(DIR / "credentials").write_text((password := "x:new") + "\n")
submit_all(made[1:])
good = until(lambda: len(got) == 3, 25)
verdict(
    good,
    (
        f"after the change the node got {len(got) - 1} of 2 blocks, and answered 401"
        f" {len(refused)} times; {output('bridge').splitlines()[-1]}"
    ),
)
