#!/usr/bin/python3
"""P4: a restarted relay advertises once it has as much work as it announced and as its peers hold.

Both relays' validators hang on a third block, which so is never announced. Relay 0 is killed
and started meanwhile, and must advertise height 2 again. --control: no third block is sent.
"""
import signal
import threading
import time

from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.mock_node import MockNode
from kit.operators import save, send
from kit.stores import status, stop

main = chain.empty_chain(3)


class Hanging(MockNode):
    def answer(self, method, params):
        if method == "submitblock" and params[0] == main[2].raw.hex():
            threading.Event().wait()
        return super().answer(method, params)


init()
nodes = Hanging(0), Hanging(1)
relays = [relay(0), relay(1)]
assert ready()
save(main[:2])
if not CONTROL:
    send(main[2:], timeout=2)
time.sleep(1)
assert status(0)["advertising"]
stop(relays[0], 0, signal.SIGKILL)
relay(0)
back = until(lambda: status(0).get("advertising"), 30)
assert status(1)["advertising"] and status(1)["tip"]["height"] == 2
verdict(back, f"relay 0 advertises again: {back}. {status(0).get('silent_because') or ''}")
