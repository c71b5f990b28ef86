#!/usr/bin/python3
"""While a relay that may have a block fails to send it, a client skips the block only after ten
minutes. The only relay that keeps old blocks loses its mesh links for 25 s, and its path to the
client drops large datagrams meanwhile. It says that it has the blocks. No gap may be told.

--control: its mesh links stay up.
"""
import time

from kit.followers import Run
from kit.harness import CONTROL, DIR, known_bug, sh, until, verdict
from kit.keepers import one_keeps_all
from kit.operators import cut_link
from kit.wire import relay_address

known_bug("client-5453")
_, made = one_keeps_all()
sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
sh(f"nft add rule inet cut in udp sport {relay_address(0)[1]} meta length '>' 1000 drop")
for peer in () if CONTROL else (1, 2):
    cut_link(0, peer)
began = time.monotonic()
client = Run("--ordered", "--from", 1, "--state", DIR / "state")
until(lambda: client.of("gap"), 25)
took = time.monotonic() - began
sh("nft delete table inet cut")
came = until(lambda: len(client.of("block")) >= len(made), 30)
gaps = [(line["from_height"], line["to_height"]) for line in client.of("gap")]
verdict(
    came and not gaps,
    f"gaps after {took:.0f} s: {gaps}; all blocks came later: {came}",
    bounded=came,
)
