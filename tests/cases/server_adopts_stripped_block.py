#!/usr/bin/python3
"""No client takes other bytes than the block's own, and a relay takes a valid block whatever was
offered under its header (C10, C3).

A submitter that reaches only a serving client offers a block without its witnesses, which the
relays refuse. Then the true block goes to the relays. The server's file, and that of a client
behind it, must be the true block. --control leaves the offer out.
"""
import re
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    NEVER,
    ROSTER,
    init,
    ready,
    relay,
    run,
    sha2,
    start,
    state,
    submit,
    until,
    verdict,
)


init(witness_time=NEVER)
relay(0)
relay(1)
assert ready()
CUT = DIR / "cut.toml"
CUT.write_text(
    re.sub(r"(?m)^addresses = .*?:(\d+).*", r'addresses = ["127.99.0.1:\1"]', ROSTER.read_text())
)  # No relay answers there.
base = chain.empty_chain(102)
for block in base:
    (DIR / f"{block.height}.raw").write_bytes(block.raw)
assert (
    run(
        "tessera-client", "submit", "--roster", ROSTER, *(DIR / f"{b.height}.raw" for b in base)
    ).returncode
    == 0
)
start(
    "server",
    "tessera-client",
    "follow",
    "--roster",
    ROSTER,
    "--serve",
    "127.0.0.1:8405",
    "--blocks",
    DIR / "server",
    "--history",
    0,
)
assert until(lambda: state("server") == "fresh", 10)
start(
    "client",
    "tessera-client",
    "follow",
    "--roster",
    CUT,
    "--neighbour",
    "127.0.0.1:8405",
    "--blocks",
    DIR / "client",
    "--history",
    0,
)
assert until(lambda: state("client") == "fresh", 10)

spend = chain.spend([base[0].coinbase.coin(0)], [chain.COIN])
block = chain.mine(base[-1], [spend])


def bare(tx):
    return next(
        b
        for n in range(len(tx.raw))
        if sha2(b := tx.raw[:4] + tx.raw[6:n] + tx.raw[-4:]) == tx.txid
    )


stripped = block.raw[:81] + bare(block.coinbase) + bare(spend)
if not CONTROL:
    (DIR / "stripped").write_bytes(stripped)
    print(
        run(
            "tessera-client",
            "submit",
            "--roster",
            CUT,
            "--neighbour",
            "127.0.0.1:8405",
            "--timeout",
            5,
            DIR / "stripped",
        )
        .stderr.strip()
        .split("\n")[-1]
    )
true = submit(block.raw)
files = {label: DIR / label / f"{block.hash}.raw" for label in ("server", "client")}
until(lambda: all(f.exists() for f in files.values()), 10)
time.sleep(0.5)
got = {
    label: (
        "nothing"
        if not f.exists()
        else {block.raw: "the block", stripped: "the stripped bytes"}[f.read_bytes()]
    )
    for label, f in files.items()
}
verdict(
    true.returncode == 0 and set(got.values()) == {"the block"},
    (
        f"submitting the true block exits {true.returncode} {true.stderr}; the files hold {got};"
        f" states: {state('server')}, {state('client')}"
    ),
)
