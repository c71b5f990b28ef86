#!/usr/bin/python3
"""The safe height falls to the fork while a rival is at most three blocks behind. The relays' nodes
leave a rival of five blocks against six unjudged. The relays are then restarted one at a time, and
an exchange starts. It must not credit the deposit in those six blocks, which the rival then undoes.

--control: no relay is restarted.
"""
import time

from kit import chain
from kit.core_rpc import CoreRpc
from kit.deposits import Exchange, double_spend
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.operators import save, send, stop

init(3)
nodes = [CoreRpc(9000 + i).validates_for(i) for i in range(3)]
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(old := chain.empty_chain(100))
deposit, paying, rival = double_spend(old[0].coinbase, old[-1])
save(paying)
assert send(rival[:5], timeout=2).returncode == 3
time.sleep(2)
for i in range(0 if CONTROL else 3):
    stop(relays[i])
    relay(i)
    assert ready(20, 3)
    time.sleep(3)

exchange = Exchange(101)
assert exchange.has_tip(paying[-1], 20)
credited = until(lambda: exchange.has_credited(deposit), 25)
save(rival)
assert exchange.has_tip(rival[-1], 20)
time.sleep(1)
verdict(not credited, (exchange.last_words(), exchange.risks()))
