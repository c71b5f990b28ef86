#!/usr/bin/python3
"""After a relay's key is changed, a client that lacks the new roster loses only that relay. An
exchange that is still fresh by the other two, which agree, must go on counting new blocks.

--control: that relay is stopped instead.
"""
import shutil
import time

from kit import chain
from kit.deposits import listed, start_relays
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, until, verdict
from kit.operators import edit, home, keygen, reload, save, set_keys, stop


def is_safe(height, seconds):
    return until(lambda: any(line["safe_height"] == height for line in run.of("risk")), seconds)


listed(3)
relays = start_relays(3)
save(blocks := chain.empty_chain(3))
run = Run("--state", DIR / "state", roster=shutil.copy(ROSTER, DIR / "old.toml"))
assert is_safe(3, 20), run.lines

if CONTROL:
    stop(relays[2])
else:
    public = keygen(home(2) / "new.key")
    set_keys(2, "relay.key", "new.key")
    reload(2)
    for step in ("next-key", "--key", public), ("promote",):
        edit(ROSTER, *step, "--relay", 2)
        for i in range(3):
            reload(i)
time.sleep(10)
save([block := chain.mine(blocks[-1])])
counts = is_safe(4, 50)
assert run.at(block), run.lines
risks = [(line["safe_height"], line["hold"]) for line in run.of("risk")]
verdict(counts, (risks, run.of("status")))
