#!/usr/bin/python3
"""Relays that cannot take their peers' blocks must say that they are behind, and make no client
`fresh`, also if they are the most.

Relays 0 and 1 of three are stopped while relay 2 takes 400 blocks and prunes the first. With
--clock, relays 0 to 2 of five have their clocks set back three hours, and the others take three
blocks. With --control nothing is pruned and no clock is slow, so all must stay ready.

With --invalid, relay 2 has a validator that takes anything, and the 400 blocks build on one that
the others have rejected before their stop. They must then stay ready.

Two pairs of runs look the same to relay 0, so in all four it must say that it is behind, and why:

- With --clock --gap the chain before is hours old, and so does not show which clocks are wrong.
  With --fast, the clocks of relays 3 and 4 and the three blocks are three hours ahead instead.
  There the others must be ready again once their own chain has as much work.
- With --invalid --emptied relay 0 loses its disk, and so its memory of the rejection. It then
  sees what it does with no flag. Relay 1 remembers, and must keep the client `fresh`.
"""
# Variant: --clock
# Variant: --clock --gap
# Variant: --fast
# Variant: --invalid
# Variant: --invalid --emptied
import re
import shutil
import sys
import time

from kit import chain
from kit.chain import empty_chain, mine
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    init,
    ready,
    relay,
    start,
    state,
    until,
    verdict,
)
from kit.mock_node import MockNode
from kit.operators import add_setting, headline, height, is_ready, reload, save, send, status, stop

FAST, INVALID = "--fast" in sys.argv, "--invalid" in sys.argv
EMPTIED = "--emptied" in sys.argv
CLOCK = FAST or "--clock" in sys.argv
RELAYS, LAGGING = (5, 3) if CLOCK else (3, 2)
if "--gap" in sys.argv:
    chain.START -= 10800
init(RELAYS)
if not CLOCK and not CONTROL:
    add_setting(2, "retain_blocks = 100")
if INVALID:
    MockNode(2)
running = [relay(i) for i in range(RELAYS)]
assert ready(20, RELAYS)
save(main := empty_chain(5))
assert until(lambda: all(height(i) == 5 for i in range(RELAYS)), 10)
if CLOCK:
    for i in () if CONTROL else range(LAGGING, RELAYS) if FAST else range(LAGGING):
        add_setting(i, f"[lab]\nclock_skew_s = {10800 if FAST else -10800}")
        reload(i)
    chain.START = int(time.time()) + (10800 if FAST and not CONTROL else 0)
    save(empty_chain(3, main[-1]))
else:
    if INVALID:
        main.append(mine(main[-1], extra_reward=1))
        send(main[-1:], timeout=3)
        assert until(lambda: height(2) == 6, 10)
        assert until(lambda: all(status(i)["events"]["slow"].get("rejected") for i in (0, 1)), 10)
    for process in running[:LAGGING]:
        stop(process)
    if EMPTIED:
        shutil.rmtree(DIR / "net/relay-0/data")
    more = empty_chain(400, main[-1])
    # One relay saves nothing, so each try ends at its timeout, perhaps with blocks still unsent.
    assert until(lambda: height(2) == more[-1].height or not send(more, timeout=2), 60)
    assert CONTROL or until(lambda: status(2)["store"]["lowest_block"] > 7, 10)
    for i in range(LAGGING):
        relay(i)
    assert until(lambda: all((status(i) or {}).get("advertising") for i in range(LAGGING)), 20)

head, *entries = ROSTER.read_text().split("[[relay]]")
for i in range(LAGGING, RELAYS):
    entries[i] = re.sub(
        r"(?m)^addresses = .*", f'addresses = ["127.99.0.1:{1000 + i}"]', entries[i]
    )
(DIR / "lagging.toml").write_text("[[relay]]".join([head, *entries]))
start("client", "tessera-client", "follow", "--roster", DIR / "lagging.toml")
time.sleep(5)


def expect(*all_ready):
    def holds():
        seen = tuple(map(is_ready, range(LAGGING)))
        return seen == all_ready and (state("client") == "fresh") == any(all_ready)

    why = "too early" if CLOCK else "behind its peers: it is at height"
    return until(holds, 8) and (all_ready[0] or why in headline(0))


current = CONTROL or INVALID
good = expect(CONTROL or INVALID and not EMPTIED, *[current] * (LAGGING - 1))
if good and FAST and not CONTROL:
    chain.START = int(time.time())
    save(empty_chain(3, main[-1]))
    good = expect(*[True] * LAGGING)
verdict(
    good,
    f"relay 0 is at {height(0)} of {height(RELAYS - 1)}, and its client is {state('client')}."
    f" {headline(0)}",
)
