#!/usr/bin/python3
"""A neighbour must not be able to give a wrong block, also one below the tip.

A cut-off client misses two blocks. The first has a commitment and no witnesses, as is valid
before BIP 141. A rogue neighbour serves it with a nonce added, while the honest one's descriptions
are lost. Once they get through, the client must have the true body. With --control the rogue uses
that too.
"""
import time

from kit import chain
from kit.bridges import node, validate_by
from kit.chain import COIN, outputs, sized, u32, u64
from kit.harness import CONTROL, DIR, NEVER, init, ready, relay, sh, sha2, state, until, verdict
from kit.meters import coinbase_block, submit_all
from kit.neighbours import DESCRIPTION, DESCRIPTIONS, RELAYS, Forger, cut, tip_of, uncut
from kit.wire import TO_CLIENT, follow

CLIENT, HONEST, ROGUE = "127.0.2.1", "127.0.1.1", "127.0.9.1"


class AncestorForger(Forger):
    """Announces and serves its `body`, and also serves `ancestor` one below it."""

    ancestor = b""

    def on_message(self, sender, kind, payload):
        super().on_message(sender, kind, payload)
        self.serve(self.ancestor, self.height - 1, sender, kind, payload)


init(witness_time=NEVER)
for i in range(2):
    node(9000 + i)
    validate_by(i, 9000 + i)
    relay(i)
assert ready(30)
old = chain.empty_chain(3)
submit_all(old)
rogue = AncestorForger((ROGUE, 8405))
follow("server", "--bind", HONEST, "--serve", f"{HONEST}:8405")
assert until(lambda: state("server") == "fresh", 30)
cut(CLIENT, RELAYS)
named = "--neighbour", f"{HONEST}:8405", "--neighbour", f"{ROGUE}:8405"
follow("client", "--bind", CLIENT, *named, "--blocks", DIR / "blocks", "--history", 0)
assert until(lambda: state("client") == "fresh", 30)

commitment = u64(0) + sized(b"\x6a\x24\xaa\x21\xa9\xed" + sha2(bytes(64)))
bare = coinbase_block(old[-1], outputs([50 * COIN]) + commitment, 2)
with_nonce = bare.raw[:85] + b"\0\1" + bare.raw[85:-4] + b"\1" + sized(bytes(32)) + u32(0)
tip = chain.mine(bare)
cut(CLIENT, HONEST)
submit_all([bare, tip])
assert until(lambda: tip_of("server") == tip.hash, 30)
time.sleep(3)  # Nobody announces the ancestor any more.
sh(
    f"nft add rule ip t in ip saddr {HONEST} ip daddr {CLIENT} meta l4proto udp"
    f" @th,72,8 '{{ {DESCRIPTION | TO_CLIENT}, {DESCRIPTIONS | TO_CLIENT} }}' drop"
)
rogue.ancestor = bare.raw if CONTROL else with_nonce
rogue.height, rogue.body = tip.height, tip.raw
uncut(CLIENT, HONEST)
file = DIR / f"blocks/{bare.hash}.raw"
if not until(file.exists, 20) and not CONTROL:
    sh("nft flush chain ip t in; nft add rule ip t in ip saddr . ip daddr @cuts drop")
got = file.read_bytes() if until(file.exists, 5) else None
verdict(
    got == bare.raw,
    f"the block has {len(bare.raw)} bytes, and the client's file {got and len(got)}",
)
