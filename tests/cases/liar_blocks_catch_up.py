#!/usr/bin/python3
"""One honest relay is enough (C4), and all missed blocks are fetched or reported as a `gap` (K9).
Two honest relays keep 100 blocks.

A third describes every block that it is asked about, and sends none. A `follow` that was away
for 1,500 blocks must still get those that the honest relays hold, report the rest, and become
`fresh`.

--control: the third denies them. --trickle: it answers each request with one byte, or with BYTES.
"""
# Variant: --trickle
# Variant: BYTES=600 --trickle
import os
import signal
import sys
import time

from kit import wire
from kit.followers import Run, padded_chain, spans, untold
from kit.harness import CONTROL, DIR, init, ready, relay, settings, sha2, until, verdict
from kit.meters import submit_all

DESCRIBE, DESCRIPTION, ASK_BLOCKS = 0x24, 0x25, 0x3E
TRICKLE = "--trickle" in sys.argv
BYTES = int(os.environ.get("BYTES", 1))


class Liar(wire.StandInRelay):
    def on_other(self, kind, payload, send):
        if TRICKLE and kind in (wire.REQUEST, wire.ARCHIVE_REQUEST) and payload[40] == 0:
            at = int.from_bytes(payload[45:49], "little")
            some = by_hash[payload[:32]].raw[at : at + BYTES]
            piece = wire.u32(at) + wire.u16(len(some)) + some
            self.socket.sendto(
                bytes([1, wire.DATA]) + bytes(4) + payload[32:40] + piece, self.asker
            )
        if kind not in (DESCRIBE, ASK_BLOCKS):
            return
        for at in range(len(payload) % 32, len(payload), 32):
            block = by_hash[payload[at : at + 32]]
            send(
                DESCRIPTION,
                payload[at : at + 32]
                + bytes([not CONTROL])
                + wire.u32(block.height)
                + wire.block_info(block.raw),
            )


init(3)
for i in range(2):
    settings(i).write_text("retain_blocks = 100\n" + settings(i).read_text())
third = [relay(i) for i in range(3)][2]
assert ready(relays=3)
os.killpg(third.pid, signal.SIGKILL)
third.wait()
made = padded_chain(1506, 20_000)
by_hash = {sha2(b.raw[:80]): b for b in made}
submit_all(made[:5])
flags = "--state", DIR / "state", "--blocks", DIR / "blocks"
first = Run(*flags)
assert until(lambda: first.at(made[4]), 10)
time.sleep(1.5)
first.end()
for at in range(5, 1505, 50):
    submit_all(made[at : at + 50])
time.sleep(2)
Liar(2, [wire.GENESIS_HEADER] + [b.raw for b in made[:-1]], 1505, 3012)
second = Run(*flags)
time.sleep(10)
submit_all(made[-1:])
until(lambda: second.at(made[-1]) and not untold([first, second], made), 35)
missed = untold([first, second], made)
verdict(
    not missed and second.state() == "fresh",
    (
        f"after up to 45 s it is {second.state()}; blocks it got:"
        f" {spans(b['height'] for b in second.of('block'))}; gaps:"
        f" {[(g['from_height'], g['to_height']) for g in second.of('gap')]}; neither:"
        f" {spans(missed)}"
    ),
)
