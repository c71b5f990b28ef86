#!/usr/bin/python3
"""A rogue that has seen a new block must not be able to keep an honest server from carrying it to
the relays.

With no `witness_time`, the rogue offers the server that block without its witnesses, a moment
before the submitter offers the true one. With --control the rogue offers the true body.
"""
import select
import time

from kit import chain
from kit.harness import CONTROL, NEVER, state, submit, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, relays, send_ranges, stripped, tip_of
from kit.wire import (
    OFFER,
    REQUEST,
    TO_CLIENT,
    UPLOAD,
    Asker,
    block_info,
    follow,
    payload_of,
    thread,
    u16,
    u64,
)


relays(witness_time=NEVER)
old = chain.empty_chain(110)
submit_all(old)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
spend = chain.spend([old[0].coinbase.coin(0)], [chain.COIN])
new = chain.mine(old[-1], [spend])
body, rogue = new.raw if CONTROL else stripped(new, spend), Asker("127.0.9.1", ("127.0.1.1", 8405))


def keep_offering():
    while True:
        rogue.send(OFFER, block_info(body) + u64(0) + b"\0" + u16(1))
        time.sleep(0.005)
        while select.select([rogue.socket], [], [], 0)[0]:
            if (datagram := rogue.socket.recv(2000))[1] == REQUEST | TO_CLIENT:
                send_ranges(payload_of(datagram), body, lambda data: rogue.send(UPLOAD, data))


thread(keep_offering)
time.sleep(0.1)
cut("127.0.2.1", RELAYS)
done = submit(new.raw, "--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405")
verdict(
    done.returncode == 0,
    (
        f"submit: exit {done.returncode} {done.stderr[-60:]}; at the relays:"
        f" {until(lambda: tip_of('server') == new.hash, 2)}"
    ),
)
