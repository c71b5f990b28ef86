#!/usr/bin/python3
"""One lying relay must not be able to hold deposits while honest ones are in reach. The exchange
reaches the liar directly, and three honest relays through a neighbour. The liar answers each survey
with one honest relay's finding and its own, which names a fork that does not exist.

--control: the liar answers no survey.
"""
import ctypes
import hashlib
import time

from kit import chain, wire
from kit.deposits import listed, start_relays
from kit.followers import Run
from kit.harness import CONTROL, DIR, state, until, verdict
from kit.operators import save
from kit.wire import JOIN, TO_CLIENT, WELCOME, call, payload_of, u32

SURVEY, FINDING, FINDING_BYTES, LIAR = 0x6B, 0x71, 104, 3  # with one step and no fork
EXCHANGE, SERVER, FRONT, NOWHERE = "127.4.0.1", "127.3.0.1:8405", ("127.8.0.1", 9000), "127.99.0.1"


class Liar:
    """Stands before a real relay with that relay's key, and changes nothing but its surveys."""

    def __init__(self):
        seed = bytes.fromhex((DIR / f"net/relay-{LIAR}/relay.key").read_text().split()[-1])
        self.key, self.secrets, self.surveys = ctypes.create_string_buffer(64), {}, 0
        call("crypto_sign_seed_keypair", 32, self.key, seed)
        self.front, self.back = wire.udp(FRONT), wire.udp((EXCHANGE, 0))
        self.back.connect(wire.relay_address(LIAR))
        wire.thread(self.pass_up)
        wire.thread(self.pass_down)

    def pass_up(self):
        while True:
            datagram, self.client = self.front.recvfrom(2000)
            if datagram[1] == JOIN:
                own = call("crypto_sign_ed25519_sk_to_curve25519", 32, self.key)
                shared = call("crypto_scalarmult", 32, own, datagram[8:40])
                self.joining = wire.join_session(shared, datagram[8:40]).secret
            self.back.send(datagram)

    def pass_down(self):
        while datagram := self.back.recv(2000):
            payload = payload_of(datagram)
            if datagram[1] == WELCOME | TO_CLIENT and datagram[8:16] not in self.secrets:
                pad = wire.ticket_pad(self.joining, payload)
                self.secrets[payload[:8]] = bytes(a ^ b for a, b in zip(payload[16:32], pad))
            if datagram[1] == SURVEY | TO_CLIENT:
                self.surveys += 1
                if CONTROL:
                    continue
                body = datagram[:24] + self.falsify(payload)
                datagram = body + wire.siphash(self.secrets[datagram[8:16]], body)
            self.front.sendto(datagram, self.client)

    def falsify(self, survey):
        head = 17 + 16 * survey[16]
        honest = survey[-FINDING_BYTES:]
        if survey[head] < 2:
            return survey
        root = survey[:16]
        for at in range(17, head, 16):
            root = hashlib.sha256(b"".join(sorted([root, survey[at : at + 16]]))).digest()[:16]
        said = honest[1:39] + b"\1" + u32(1) + u32(1_000_000)
        signed = bytes([1, FINDING]) + wire.GENESIS_HEADER + bytes([LIAR]) + root + said
        size = ctypes.c_uint64(len(signed))
        own = bytes([LIAR]) + said + call("crypto_sign_detached", 64, None, signed, size, self.key)
        return survey[:head] + b"\2" + honest + own


listed(4)
start_relays(4)
save(blocks := chain.empty_chain(3))
liar = Liar()
wire.follow("server", "--serve", SERVER, roster=wire.roster_with("honest", {LIAR: (NOWHERE, 999)}))
assert until(lambda: state("server") == "fresh", 10)
hijacked = wire.roster_with("hijacked", {LIAR: FRONT, **{i: (NOWHERE, 1000 + i) for i in range(3)}})
run = Run("--bind", EXCHANGE, "--neighbour", SERVER, roster=hijacked)
assert until(lambda: run.at(blocks[-1]) and liar.surveys, 15), run.lines
time.sleep(10)
save([block := chain.mine(blocks[-1])])
is_safe = until(lambda: any(line["safe_height"] == 4 for line in run.of("risk")), 60)
assert run.at(block), run.lines
risks = [(line["safe_height"], line["hold"]) for line in run.of("risk")]
verdict(is_safe, (risks, "surveys at the liar:", liar.surveys))
