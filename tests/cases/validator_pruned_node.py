#!/usr/bin/python3
"""A relay that loses its disk must get the chain back from its peers, also if its validating node
prunes old blocks.

Real bcoin is the node, and keeps the last 20 blocks. Block 440 is an empty one as pools mine it
from a template: a coinbase with a witness commitment and its nonce. 40 blocks later, relay 0 is
restarted with an empty data directory.

--control lets the node keep all blocks.
"""
import shutil
import struct

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    NEVER,
    ROSTER,
    bcoin,
    init,
    output,
    ready,
    relay,
    run,
    settings,
    sha2,
    until,
    verdict,
)
from kit.operators import add_setting

bcoin(
    """Object.assign(bcoin.networks.regtest.block, {keepBlocks: 20, pruneAfterHeight: 100});
new bcoin.FullNode({network: 'regtest', memory: true, config: false,
  argv: false, env: false, seeds: [], upnp: false, prune: %s,
  httpHost: '127.0.0.1', httpPort: 9000, noAuth: true, listen: false,
}).open().then(() => console.log('started'));"""
    % ("false" if CONTROL else "true")
)
assert until(lambda: "started" in output("node"), 30), output("node")


def empty_with_commitment(parent):
    plain = chain.mine(parent)
    coinbase = plain.raw[81:]
    at = coinbase.rindex(b"\xff\xff\xff\xff\1") + 4
    body = (
        coinbase[4:at]
        + b"\2"
        + coinbase[at + 1 : -4]
        + bytes(8)
        + chain.sized(bytes.fromhex("6a24aa21a9ed") + sha2(bytes(64)))
    )
    head = plain.raw[:36] + sha2(coinbase[:4] + body + bytes(4)) + plain.raw[68:76]
    header = next(h for n in range(999) if sha2(h := head + struct.pack("<I", n))[31] < 0x7F)
    return chain.Block(
        sha2(header)[::-1].hex(),
        plain.height,
        header + b"\1" + coinbase[:4] + b"\0\1" + body + b"\1\x20" + bytes(32) + bytes(4),
    )


def save(some):
    for block in some:
        (DIR / f"{block.height}.raw").write_bytes(block.raw)
    result = run(
        "tessera-client",
        "submit",
        "--roster",
        ROSTER,
        *[DIR / f"{block.height}.raw" for block in some],
    )
    assert result.returncode == 0, result.stderr


def status():
    return run("tessera-relay", "status", "--config", settings(0))


init(witness_time=NEVER)
for i in (0, 1):
    add_setting(i, '[validator]\nurl = "http://127.0.0.1:9000"\ntrust_only_holder = true')
first = relay(0)
relay(1)
assert ready()
save(early := chain.empty_chain(439))  # bcoin takes witnesses from height 432
save([empty := empty_with_commitment(early[-1])])
save(late := chain.empty_chain(40, empty))
first.terminate()
first.wait()
shutil.rmtree(DIR / "net/relay-0/data")
relay(0)
recovered = until(lambda: (now := status()).returncode == 0 and late[-1].hash in now.stdout, 40)
verdict(recovered, " ".join(status().stdout.splitlines()[:2]))
