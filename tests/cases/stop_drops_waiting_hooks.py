#!/usr/bin/python3
"""`--on-tip` runs for each tip, up to 4,096 waiting (K11). With `--state`, a clean restart must not
lose runs that were waiting: they

run before the end.

--control: the restart comes when no run waits.
"""
import time

from kit import chain
from kit.followers import Run, spans
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.meters import submit_all

init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(11)
submit_all(made[:1])
flags = "--state", DIR / "state", "--on-tip", f"sleep 0.5; echo $TESSERA_HEIGHT >> {DIR}/hook"
first = Run(*flags)
assert until(lambda: first.at(made[0]), 10)
time.sleep(1.5)
for block in made[1:]:
    submit_all([block])
assert until(lambda: first.at(made[-1]), 10)
if CONTROL:
    time.sleep(7)
first.end()
second = Run(*flags)
time.sleep(8)
second.end()
lost = {t["height"] for t in first.of("tip")} - set(map(int, (DIR / "hook").read_text().split()))
said = (DIR / "follow.log").read_text()
verdict(
    not lost,
    (
        f"exit code {first.process.returncode}; tips printed whose hook never ran: {spans(lost)};"
        f" standard error: {said!r}"
    ),
)
