#!/usr/bin/python3
"""A TCP client behind a shaper of 4 Mbit/s loses 45% of its packets during one block, which is not
judged. It then goes back to one connection, and has each block of 1.5 MB within 5 s (P2).

With --control it loses nothing.
"""
import subprocess

from kit import followers
from kit.bridges import save
from kit.followers import host_on_line, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, init, known_bug, sh, state, until, verdict
from kit.meters import like_tessera
from kit.neighbours import tip_of
from kit.tcp import PORT, block_udp, follower, lose, volunteer


def comes(block, seconds):
    assert save([block]).returncode == 0
    return until(lambda: tip_of("client") == block.hash, seconds)


def connections():
    return len(subprocess.getoutput(f"ss -Htn state established sport {PORT}").splitlines())


followers.init = lambda: (init(), like_tessera())
relays_for_other_hosts()
there = host_on_line(0, 4)
volunteer("server", "10.7.0.1")
block_udp("10.9.0.0/16")
follower("client", "--neighbour", f"tcp://10.7.0.1:{PORT}", before=there)
assert until(lambda: state("client") == "fresh", 20)
first, lossy, *later = padded_chain(5, 1_500_000)
assert comes(first, 20)
lose(there, "eth0", 0 if CONTROL else 0.45)
comes(lossy, 10)
sh(f"{' '.join(there)} nft delete table ip loss")
assert until(lambda: tip_of("client") == lossy.hash, 40)
if not until(lambda: connections() == 1, 20):
    verdict(False, f"it keeps {connections()} connections")
known_bug("deadline-383")
times = [comes(block, 5) for block in later]
came = until(lambda: tip_of("client") == later[-1].hash, 30)
verdict(all(times), f"in time: {times}", bounded=came)
