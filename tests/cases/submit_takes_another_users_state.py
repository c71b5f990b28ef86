#!/usr/bin/python3
"""`sudo tessera-client submit --state DIR`, while the bridge of DIR is down, must not keep that
bridge from starting again. With --control the bridge is up at that moment.

--group: the directory is root's, and the bridge's group may write to it.
--new: the bridge has never run, and the submitter is a member of its group, or root with --group.
"""
# Variant: --group
# Variant: --new
# Variant: --new --group
import shutil
import sys

from kit import chain
from kit.bridges import stop, tail
from kit.harness import (
    BIN,
    CONTROL,
    DIR,
    ROSTER,
    output,
    sh,
    start,
    submit,
    until,
    verdict,
)
from kit.neighbours import relays

GROUP, NEW = "--group" in sys.argv, "--new" in sys.argv

relays()
shutil.copy(BIN / "tessera-client", DIR)
rights = "-g 65534 -m 2770" if GROUP else "-o 65534 -g 65534 -m 2770" if NEW else "-o 65534"
sh(f"chmod 755 {DIR} && install -m 644 {ROSTER} {DIR} && install -d {rights} {DIR}/state")


def bridge(label):
    user = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
    flags = ["--roster", DIR / "roster.toml", "--state", DIR / "state"]
    return start(label, DIR / "tessera-client", "bridge", *flags, before=user)


if NEW:
    (DIR / "block").write_bytes(chain.mine(chain.GENESIS).raw)
    (DIR / "block").chmod(0o644)
    member = ["setpriv", f"--reuid={0 if GROUP else 65533}", "--regid=65534", "--clear-groups"]
    given = ["--roster", DIR / "roster.toml", "--state", DIR / "state", DIR / "block"]
    assert start("submit", DIR / "tessera-client", "submit", *given, before=member).wait() == 0
else:
    first = bridge("first")
    assert until(lambda: "fresh" in output("first"), 10), output("first")
    if not CONTROL:
        stop(first)
    assert submit(chain.mine(chain.GENESIS).raw, "--state", DIR / "state").returncode == 0
    if CONTROL:
        stop(first)
second = bridge("second")
good = until(lambda: "fresh" in output("second"), 10)
verdict(good, f"exit {second.poll()}: {tail('second', 1)}")
