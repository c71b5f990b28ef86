"""Helpers for the bridge's cases: real bcoin nodes, JSON-RPC calls, and what relays and bridges
say.
"""
import base64
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import threading

from kit import chain as _chain
from kit.harness import BUILD, DIR, ROSTER, output, run, settings, sh, start, until

FIRST = _chain.GENESIS
NODE_JS = """const bcoin = require('bcoin'); bcoin.set('regtest');
const [rpc, peer] = process.argv.slice(2).map(Number);
const node = new bcoin.FullNode({network: 'regtest', memory: true, config: false,
  argv: false, env: false, seeds: [], upnp: false,
  httpHost: '127.0.0.1', httpPort: rpc, apiKey: 'secret', listen: false,
  only: ['127.0.0.1:' + (peer || 1)], logLevel: 'warning', logConsole: true});
node.on('error', (error) => console.log(error.message));
node.open().then(async () => {
  if (peer) { await node.connect(); node.startSync(); }
  console.log('started');
});"""


def post(port, body, timeout=70, password="x:secret"):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    link.request(
        "POST",
        "/",
        body,
        {
            "Authorization": "Basic " + base64.b64encode(password.encode()).decode(),
            "Content-Type": "application/json",
        },
    )
    return link.getresponse().read().decode()


def call(port, method, *params, **more):
    answer = json.loads(
        post(port, json.dumps({"id": 1, "method": method, "params": params}), **more)
    )
    return answer["error"] if answer.get("error") else answer["result"]


def give(port, some):
    """Gives blocks to a node, 200 a request."""
    for i in range(0, len(some), 200):
        post(
            port,
            json.dumps(
                [
                    {"id": 1, "method": "submitblock", "params": [b.raw.hex()]}
                    for b in some[i : i + 200]
                ]
            ),
        )


def node(port, peer=0):
    """An unmodified bcoin with its RPC on `port`, whose only peer is at port `peer`, if any."""
    (DIR / "node.js").write_text(NODE_JS)
    modules = BUILD / "bcoin/node_modules"
    (DIR / f"node-{port}.log").write_text("")
    process = start(
        f"node-{port}",
        shutil.which("node"),
        DIR / "node.js",
        port,
        peer,
        env={**os.environ, "NODE_BACKEND": "js", "NODE_PATH": str(modules)},
    )
    assert until(lambda: "started" in output(f"node-{port}"), 30), output(f"node-{port}")
    return process


def credentials():
    (DIR / "credentials").write_text("x:secret\n")
    return DIR / "credentials"


def node_rpc(port):
    return "--node-rpc", f"http://127.0.0.1:{port}", "--node-rpc-credentials", credentials()


def validate_by(i, port):
    with open(settings(i), "a") as file:
        file.write(
            f'[validator]\nurl = "http://127.0.0.1:{port}"\ncredentials_file = "{credentials()}"\n'
        )


def start_bridge(*flags, label="bridge", fresh=True):
    before = output(label).count("status: fresh") if (DIR / f"{label}.log").exists() else 0
    process = start(label, "tessera-client", "bridge", "--roster", ROSTER, *flags)
    assert not fresh or until(lambda: output(label).count("status: fresh") > before, 15), output(
        label
    )
    return process


def save(some, *flags, timeout=30):
    for i in range(0, len(some), 2000):
        files = [DIR / f"{b.hash[:24]}.raw" for b in some[i : i + 2000]]
        for file, b in zip(files, some[i:]):
            file.write_bytes(b.raw)
        done = run(
            "tessera-client", "submit", "--roster", ROSTER, "--timeout", timeout, *flags, *files
        )
        for file in files:
            file.unlink()
        if done.returncode:
            break
    return done


def relay_status(i):
    try:
        return json.loads(run("tessera-relay", "status", "--json", "--config", settings(i)).stdout)
    except ValueError:
        return {}


def relay_height(i):
    return (relay_status(i).get("tip") or {}).get("height", -1)


def stop(process, how=signal.SIGKILL):
    os.killpg(process.pid, how)
    process.wait()


def tail(label, lines=12):
    return "\n".join(output(label).splitlines()[-lines:])


def cut(*ports):
    """Drops UDP to and from these ports, until mend()."""
    listed = ", ".join(map(str, ports))
    sh(
        "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
        f" add rule inet cut in udp dport {{ {listed} }} drop; add rule inet cut in udp sport {{"
        f" {listed} }} drop'"
    )


def mend():
    sh("nft delete table inet cut")


def ports(name):
    return [int(p) for p in re.findall(rf'^{name} = \[?"127.0.0.1:(\d+)', ROSTER.read_text(), re.M)]


def node_with_peers(port):
    """The flags for a stand-in's RPC, which takes any block and has a peer that is no bridge."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_POST(self):
            asked = json.loads(self.rfile.read(int(self.headers["content-length"])))
            result = [{"subver": "/other/"}] if asked["method"] == "getpeerinfo" else None
            body = json.dumps({"result": result, "error": None}).encode()
            self.send_response(200)
            self.send_header("content-length", len(body))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "--node-rpc", f"http://127.0.0.1:{port}"
