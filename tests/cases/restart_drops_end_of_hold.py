#!/usr/bin/python3
"""--on-risk runs when a hold ends, and --state keeps holds across restarts. The hook is told of a
hold for a rival, and the client is restarted while the chain leaves that rival behind. The hook's
last word must then not be a hold.

--control: the client is not restarted.
"""
from kit import chain
from kit.deposits import listed, start_relays
from kit.followers import Run
from kit.harness import CONTROL, DIR, until, verdict
from kit.operators import save

HOOKS = DIR / "hooks"


def client():
    return Run("--state", DIR / "state", "--on-risk", f'echo "hold=$TESSERA_HOLD" >> {HOOKS}')


def shows(**due):
    def is_due():
        return any(due.items() <= line.items() for line in run.of("risk")[-1:])

    assert until(is_due, 20), (due, run.of("risk"))


HOOKS.touch()
listed(3)
start_relays(3)
save(best := chain.empty_chain(10))
run = client()
shows(safe_height=10)
save(chain.empty_chain(2, best[4], tag=1))
shows(hold="rival")
assert until(lambda: HOOKS.read_text() == "hold=rival\n", 5)
if not CONTROL:
    run.end()
save(chain.empty_chain(1, best[-1]))
if not CONTROL:
    run = client()
shows(safe_height=11, hold=None)
has_ended = until(lambda: HOOKS.read_text().endswith("hold=\n"), 15)
verdict(has_ended, f"the hook was told {HOOKS.read_text().split()}, and the lines {run.of('risk')}")
