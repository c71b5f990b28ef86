#!/usr/bin/python3
"""A client that is paused still runs: `status` exits with 1, and `submit --state` is refused."""
import signal

from kit import chain
from kit.followers import Run
from kit.harness import DIR, ROSTER, output, start, until, verdict
from kit.neighbours import relays

relays()
flags = "--state", DIR / "state"
run = Run(*flags)
assert until(lambda: run.state() == "fresh", 15)
run.process.send_signal(signal.SIGSTOP)
(DIR / "block.raw").write_bytes(chain.empty_chain(1)[0].raw)
commands = (
    start("status", "tessera-client", "status", *flags),
    start("submit", "tessera-client", "submit", "--roster", ROSTER, *flags, DIR / "block.raw"),
)
codes = [each.wait() for each in commands]
verdict(codes == [1, 2], f"they gave {codes}: {output('status')}{output('submit')}")
