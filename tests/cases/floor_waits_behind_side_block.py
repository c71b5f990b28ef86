#!/usr/bin/python3
"""A relay that has resynced must advertise, and not wait until an old side block is validated (P4).

Relay 2 misses a new tip, and the loser of a race 90 blocks below it. Each read of its block log for
a validation then takes 0.2 s, as if the chain were far longer. With --control there is no loser.
"""
from kit import chain
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.meters import coinbase_block
from kit.operators import headline, height, is_ready, save, stop
from kit.stores import failing_reads

COINS = 20_000
OUTPUTS = (chain.u64(0) + chain.sized(b"\0\x14" + bytes(20))) * COINS
IS_VALIDATING = '!syscall(SYS_prctl, 16 /* PR_GET_NAME */, link) && strstr(link, "validation")'

init(3)
running = [relay(i) for i in range(3)]
assert ready(20, 3)
common = chain.empty_chain(110)
shared = chain.spend([common[0].coinbase.coin(0)], [1000])
winner, loser = (chain.mine(common[-1], [shared], tag=tag) for tag in (1, 2))
later = chain.run_of(90, winner, lambda last: coinbase_block(last, OUTPUTS, COINS))
save([*common, winner, *later[:-1]], timeout=60)
assert until(lambda: height(2) == later[-2].height, 30)
stop(running[2])
save([later[-1]] if CONTROL else [later[-1], loser], timeout=60)
relay(2, env=failing_reads(f'strstr(path, ".log") && {IS_VALIDATING} && (usleep(200000), 0)'))
assert until(lambda: height(2) == later[-1].height, 60)
verdict(until(lambda: is_ready(2), 15), headline(2))
