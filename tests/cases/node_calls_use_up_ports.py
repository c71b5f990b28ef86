#!/usr/bin/python3
"""Calls to a node must not use up the local ports, and none may be lost or made twice.

The node is on another host, and there are 200 ports. The bridge passes on 1,000 calls that only
read, and 1,000 that pay. With --validator the relays make the calls, for 300 blocks. With --closes
the node ends a connection unannounced at every third call on it, before its answer or after.
With --control there are as many ports as usual.
"""
# Variant: --closes
# Variant: --validator
import json
import shutil
import sys

from kit.bridges import post, save
from kit.chain import empty_chain
from kit.harness import (
    CONTROL,
    DIR,
    bridge,
    init,
    other_host,
    output,
    ready,
    relay,
    settings,
    sh,
    start,
    until,
    verdict,
)

NODE_JS = """
const crypto = require('crypto'), chain = [], closes = process.argv[2] == 'True';
const sha = (bytes) => crypto.createHash('sha256').update(bytes).digest();
const count = {connections: 0, sendtoaddress: 0, getrawtransaction: 0};
const methods = {
  submitblock: (hex) => {
    const hash = sha(sha(Buffer.from(hex.slice(0, 160), 'hex'))).reverse().toString('hex');
    return chain.includes(hash) ? 'duplicate' : (chain.push(hash), null);
  },
  getblockheader: (hash) => ({height: chain.indexOf(hash) + 1}),
  getblockhash: (height) => chain[height - 1] || '',
};
require('http').createServer((request, response) => {
  let body = '';
  request.on('data', (part) => body += part).on('end', () => {
    const {method, params, id} = JSON.parse(body), link = request.socket;
    const ends = closes && (link.calls = (link.calls || 0) + 1) == 3;
    if (ends && count.connections % 2) return link.destroy();
    ++count[method];
    const result = method in methods ? methods[method](...params) : count;
    response.end(JSON.stringify({result, error: null, id}), () => ends && link.destroy());
  });
}).on('connection', () => console.log('connected', ++count.connections))
  .listen(8332, '10.9.0.2', () => console.log('up'));"""
URL = "http://10.9.0.2:8332"


def answers(method):
    calls = [{"id": i, "method": method, "params": []} for i in range(1000)]
    return [each["result"] for each in json.loads(post(8404, json.dumps(calls)))]


(DIR / "node.js").write_text(NODE_JS)
start("node", shutil.which("node"), DIR / "node.js", "--closes" in sys.argv, before=other_host())
assert until(lambda: "up" in output("node"), 10)
if not CONTROL:
    sh("echo 40000 40199 > /proc/sys/net/ipv4/ip_local_port_range")
if "--validator" in sys.argv:
    init()
    for i in range(2):
        settings(i).write_text(f'{settings(i).read_text()}[validator]\nurl = "{URL}"\n')
        relay(i)
    assert ready()
    done = save(empty_chain(300), timeout=50)  # A used port is free again after 60 s.
    made = output("node").count("connected")
    verdict(done.returncode == 0 and made <= 20, f"{made} connections. {done.stderr[-300:]}")
bridge("--node-rpc", URL)
reads, payments = answers("getrawtransaction"), answers("sendtoaddress")
lost = (reads + payments).count(None)
verdict(
    not lost and payments[-1]["sendtoaddress"] == 1000 and reads[-1]["connections"] <= 500,
    f"{lost} calls failed; the node counts {reads[-1]}, and then {payments[-1]}",
)
