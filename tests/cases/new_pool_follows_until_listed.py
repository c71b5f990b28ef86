#!/usr/bin/python3
"""A pool whose key is not on the roster yet must follow as a node, and become a pool once an
edition lists it, with no restart. `roster sign` and `roster diff` must name it.

With --control the key is listed first.
"""
import shutil

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, events, output, ready, relay, verdict
from kit.operators import edit, keygen, network, publish, save, soon, status, tool
from kit.wire import follow


def list_it():
    edit(ROSTER, "add-pool", "--pool", "newcomer", "--key", key)
    shown = edit(ROSTER, "sign", "--key-file", DIR / "signer.key", "--dry-run").splitlines()[0]
    assert shown == f'+ pool "newcomer": key {key}', shown
    assert tool("roster", "diff", DIR / "old.toml", ROSTER).stdout == shown + "\n"
    publish(0, [0, 1])


network(2, signed=True)
relay(0)
relay(1)
assert ready(20)
key = keygen(DIR / "new.key")
shutil.copy(ROSTER, DIR / "old.toml")
if CONTROL:
    list_it()
pool = follow("pool", "--key", DIR / "new.key", roster=ROSTER if CONTROL else DIR / "old.toml")
save(chain.empty_chain(1))
if not soon(lambda: events("pool", "tip") or pool.poll(), 40) or pool.poll():
    verdict(False, output("pool"))
if not CONTROL:
    list_it()
heard = soon(lambda: all(status(i)["pools"][-1]["ever_heard"] for i in range(2)), 20)
verdict(heard, f"the relays hear it as a pool: {heard}")
