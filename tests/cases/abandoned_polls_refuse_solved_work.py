#!/usr/bin/python3
"""The bridge loses no block to an abandoned long poll. Miners of a real bcoin have each opened a
`getworklp` through the bridge and hung up, 128 in all. Then one hands in a solved `getwork`. The
node must get that block.

With --control there are 127.
"""
import json
import socket
import struct
import time

from kit import chain
from kit.bridges import call, node, node_rpc, save
from kit.harness import CONTROL, bridge, sha2, until, verdict

NODE, BRIDGE, POLLS = 9100, 8404, 127 if CONTROL else 128
PAYEE = "more.coinbaseAddress = [bcoin.KeyRing.generate().getAddress().toString('regtest')];"
HEAD = b"POST / HTTP/1.1\r\nAuthorization: Basic eDpzZWNyZXQ=\r\nContent-Length: %d\r\n\r\n"


def swapped(data):
    return b"".join(data[i : i + 4][::-1] for i in range(0, len(data), 4))


node(NODE, prelude=PAYEE)
bridge(*node_rpc(NODE))
assert save(chain.empty_chain(1)).returncode == 0
assert until(lambda: call(NODE, "getblockcount") == 1, 10)
work = bytes.fromhex(call(BRIDGE, "getwork")["data"])
headers = (swapped(work[:76]) + struct.pack("<I", nonce) for nonce in range(999))
solved = swapped(next(each for each in headers if sha2(each)[31] < 0x7F)) + work[80:]

poll = json.dumps({"id": 1, "method": "getworklp", "params": []}).encode()
for _ in range(POLLS):
    with socket.create_connection(("127.0.0.1", BRIDGE)) as link:
        link.sendall(HEAD % len(poll) + poll)
        time.sleep(0.01)
time.sleep(3)
answer = call(BRIDGE, "getwork", solved.hex())
height = call(NODE, "getblockcount")
verdict(answer is True and height == 2, f"the solution got {answer}, and the node is at {height}")
