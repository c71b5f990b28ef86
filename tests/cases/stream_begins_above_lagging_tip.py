#!/usr/bin/python3
"""An ordered stream whose `--from` lies above the first tip that it gets connects every block.

Relay 0 stands at 456, and relay 1 at 554. The short last page of relay 1's headers is lost until
the clients have a tip. --control: it is not.
"""
from kit.followers import Run, padded_chain, spans
from kit.harness import CONTROL, sh, until, verdict
from kit.neighbours import relays
from kit.operators import cut_link, height, save, stop

running, blocks = relays(3), padded_chain(554, 100)
save(blocks[:456], timeout=60)
assert until(lambda: height(0) == 456, 30)
cut_link(0, 1)
cut_link(0, 2)
save(blocks[456:], "--relay", 1, timeout=60)
stop(running[2])
if not CONTROL:
    sh("nft add rule inet cut in meta length 600-1000 drop")
runs = [Run("--ordered", "--after", blocks[490].hash, "--from", 492) for _ in range(12)]
until(lambda: all(run.of("tip") for run in runs), 5)
stop(running[0])
sh("nft flush chain inet cut in")


def stuck():
    return [run for run in runs if len(run.of("connect")) != len(blocks[491:])]


good = until(lambda: not stuck(), 30)
had = {spans(line["height"] for line in run.of("block")) for run in stuck()}
verdict(good, f"{len(stuck())} streams are stuck, with the blocks {sorted(had)}")
