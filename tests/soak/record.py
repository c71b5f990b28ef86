"""Runs relays and clients under load and faults, and writes OUT/record.jsonl. Start it by `run`."""
import argparse
import os
import sys
import time
from pathlib import Path

from kit.disks import small_disk
from kit.harness import DIR
from recorder import faults, log
from recorder.clients import ROLES
from recorder.load import Miners
from recorder.world import World


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("seed", type=int)
    add("out", type=Path)
    usual = "relay disk client node net mesh loss slow".split()
    add("--faults", nargs="*", choices=faults.NAMES, default=usual)
    add("--calm", type=float, default=1, help="stretches the pauses between faults")
    add("--stretch", type=float, default=1, help="stretches the faults themselves")
    add("--seconds", type=float, default=120)
    add("--relays", type=int, default=8)
    add("--sites", type=int, default=0, help="so many of the relays have two remote fronts")
    add("--clients", type=int, default=30)
    add("--roles", default=ROLES, help="with commas between clients; they are repeated")
    add("--every", type=float, default=1, help="mean seconds between blocks")
    add("--big", type=int, default=1200, help="transactions in a large block, of 378 bytes each")
    add("--big-weight", type=int, default=1, help="large blocks for every seven others")
    add("--uplink", type=int, default=0, help="the relays' uplink_mbit")
    add("--far", type=int, default=0, help="the longest line to the router, in ms each way")
    add("--validators", action="store_true", help="each relay asks a scripted node")
    add("--old", type=Path, help="a folder with an older release's programs, which start the run")
    add("--sync-ms", type=int, default=40, help="the longest delay of a sync, with power cuts")
    add("--lying-disks", action="store_true", help="syncs do nothing, so the check must fail")
    return parser.parse_args()


def play(args):
    world = World(args)
    world.start()
    log.note("begin")
    threads = [log.thread(Miners(world).run), *faults.start_faults(world)]
    time.sleep(args.seconds)
    log.OVER.set()
    log.join(threads)
    log.note("calm", load=os.getloadavg()[0])
    world.finish()


def main():
    args = arguments()
    args.out.mkdir(parents=True, exist_ok=True)
    small_disk(DIR, 8000)
    sys.setswitchinterval(0.001)
    log.thread(log.pump)
    log.thread(log.watch_for_lag)
    try:
        play(args)
    finally:
        log.write(args.out / "record.jsonl")


main()
