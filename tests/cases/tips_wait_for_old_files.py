#!/usr/bin/python3
"""A client that stores its history on a slow disk reports each new block within 5 s (P2).

Each sync takes 100 ms more, and the chain has 3,000 empty blocks. --control: with `--history 0`.
"""
import time

from kit import chain
from kit.disks import SLOW, slow_syncs, small_disk
from kit.followers import Run
from kit.harness import CONTROL, DIR, known_bug, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

small_disk(DIR / "blocks", 100)
environment = slow_syncs(0.1)
SLOW.touch()
relays()
*old, new = chain.empty_chain(3001)
submit_all(old)
client = Run("--blocks", DIR / "blocks/0", *(["--history", 0] if CONTROL else []), env=environment)
time.sleep(5)
submit_all([new])
came = until(lambda: any(tip["hash"] == new.hash for tip in client.of("tip")), 5)
known_bug("client-692")
verdict(came, f"the client reported the tips {[tip['height'] for tip in client.of('tip')]}")
