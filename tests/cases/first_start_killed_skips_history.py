#!/usr/bin/python3
"""A first `follow --state --blocks` owes 2,880 blocks below the tip. If it is killed just after its
first `tip` line, the next

start must fetch the rest, or report a `gap` (K6, K9).

--unread: instead, nobody reads its lines, and it is stopped by SIGTERM after 4 s. The next start
must bring those again (K10).

--control: it is killed 2.5 s after that line.
"""
# Variant: --unread
import signal
import sys
import time

from kit import chain
from kit.followers import Run, spans, untold
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.meters import submit_all

init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(3000)
submit_all(made)
time.sleep(2)
flags = "--state", DIR / "state", "--blocks", DIR / "blocks"
if "--unread" in sys.argv and not CONTROL:
    first = Run(*flags, reads=False)
    time.sleep(4)
    first.end()
else:
    first = Run(
        *flags, on_line=lambda r, line: line["event"] == "tip" and not CONTROL and r.process.kill()
    )
    assert until(lambda: first.of("tip"), 10)
    time.sleep(2.5)
    first.end(signal.SIGKILL)
second = Run(*flags)
assert until(lambda: second.at(made[-1]), 30)
until(lambda: not untold([first, second], made[-2880:]), 15)
second.end()
missed = untold([first, second], made[-2880:])
no_file = [h for h in missed if not (DIR / f"blocks/{made[h - 1].hash}.raw").exists()]
verdict(
    not missed,
    (
        f"the second run is {second.state()}; {len(missed)} of 2,880 blocks had no line and no gap"
        f" ({spans(missed)}); {len(no_file)} of those have no file"
    ),
)
