#!/usr/bin/python3
"""A ledger with its own rule of difficulty can use the relays, and no relay condemns a block that
its node accepts. Each relay has a real bcoin with the rule of Bitcoin's test networks: a block that
comes after twice the interval may have the easiest target.

At first the roster lacks a setting that the late block needs. The relays must withhold it and name
that setting, and still reject a block that their nodes reject. With the setting they must save it
and the blocks after it, which a client must get, also from an emptied relay. The roster is signed.

The setting is `difficulty`, with --step `max_difficulty_step`, and with --version `min_version`.
"""
# Variant: --step
# Variant: --version
import re
import shutil
import sys

from kit import chain
from kit.bridges import node, validate_by
from kit.harness import DIR, ROSTER, events, init, ready, relay, set_chain, until, verdict
from kit.operators import command, edit, headline, keygen, said, save, send, sign, stop
from kit.retargets import grow
from kit.stores import data
from kit.wire import follow

RULES = """Object.assign(bcoin.Network.get('regtest').pow, {noRetargeting: false, targetReset: true,
  retargetInterval: 10, targetSpacing: 4, targetTimespan: 40});"""
HARD, EASIEST = 0x201FFFFF, 0x207FFFFF
STEP, VERSION = "--step" in sys.argv, "--version" in sys.argv

init(retarget_interval=10, block_interval_s=4)
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
blocks = grow(chain.GENESIS, 19, 1)
blocks += grow(blocks[-1], 2, 1, HARD)
late = grow(blocks[-1], 1, 9, EASIEST)[0]
hasty = grow(blocks[-1], 1, 1, EASIEST, tag=1)[0]
mended = {"difficulty": "validator"}
if STEP or VERSION:
    set_chain(**mended)
    refusal = command(0, "check")
    assert refusal.returncode == 2 and "needs a [validator]" in refusal.stderr, said(refusal)
    mended = {"min_version": 1} if VERSION else {"max_difficulty_step": 4}
if VERSION:
    late.raw = chain.u32(1) + late.raw[4:]
    late = chain.restamp(late, int.from_bytes(late.raw[68:72], "little"), EASIEST)
for i in 0, 1:
    node(9100 + i, prelude=RULES)
    validate_by(i, 9100 + i)


def restart(running):
    for process in running:
        stop(process)
    running = [relay(0), relay(1)]
    assert ready(20)
    return running


relays = restart([])
save(blocks, timeout=30)
if STEP:
    set_chain(max_difficulty_step=2)
    relays = restart(relays)

refused = send([hasty])
assert refused.returncode == 1 and "bad-diffbits" in refused.stderr, said(refused)
(setting,) = mended
withheld = send([late], timeout=4)
assert withheld.returncode == 3 and setting in withheld.stderr, said(withheld)
assert until(lambda: "node accepts it, but" in headline(0), 10) and setting in headline(0)

ROSTER.write_text(re.sub(rf"(?m)^{setting} = .*\n", "", ROSTER.read_text()))
set_chain(**mended)
relays = restart(relays)
after = grow(late, 3, 1, HARD)
save([late, *after])
stop(relays[0])
shutil.rmtree(data(0))
relay(0)
assert ready(20)
stop(relays[1])
follow("client", "--history", 25, "--blocks", DIR / "blocks")
wanted = [DIR / f"blocks/{block.hash}.raw" for block in [*blocks, late, *after]]
verdict(
    until(lambda: all(file.exists() for file in wanted), 15),
    f"without {setting}: {said(withheld)}; then the client has {events('client', 'tip')[-1:]}",
)
