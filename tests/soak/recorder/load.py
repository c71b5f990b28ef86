"""The load: miners that build on their own tips, and give their blocks in every way there is."""
import http.client
import json
import random
import threading
import time

from kit.bridges import post
from kit.harness import DIR, rpc_body
from recorder.blocks import BLOCKS, FLAWS, branch, lineage, make
from recorder.clients import RPC_PORT, WITHOUT_UDP
from recorder.log import NUMBERS, OVER, note, thread

# Power cuts are aimed at these moments.
GIVEN, SAVED = threading.Event(), threading.Event()


def _call(host, way, blocks, raw=None, **more):
    number, hashes = next(NUMBERS), [block.hash for block in blocks]
    note("call", id=number, who=host.name, way=way, hashes=hashes, mutant=bool(raw), **more)
    GIVEN.set()
    return number


def submit(host, blocks, *flags, raw=None, timeout=12):
    number = _call(host, "cli", blocks, raw, flags=list(map(str, flags)))
    files = [DIR / f"call-{number}-{i}" for i in range(len(blocks))]
    for file, block in zip(files, blocks):
        file.write_bytes(raw or block.raw)
    done = host.tool("tessera-client", "submit", *host.ways(), "--timeout", timeout, *flags, *files)
    note("answer", id=number, code=done.returncode, out=done.stdout, err=done.stderr[-1500:])
    if done.returncode == 0:
        SAVED.set()
    for file in files:
        file.unlink()
    return done.returncode


def _submitblock(host, block, raw):
    host.enter()
    body, number = rpc_body(raw or block.raw), _call(host, "rpc", [block], raw)
    try:
        note("answer", id=number, rpc=(answer := json.loads(post(RPC_PORT, body))))
        if answer["result"] is None:
            SAVED.set()
    except (OSError, http.client.HTTPException) as error:
        note("answer", id=number, failed=repr(error))


def _submit_with_state(host, block, raw, stops):
    """That of the running client, or of one that is stopped meanwhile."""
    if stops:
        host.end()
    submit(host, [block], "--state", host.data, raw=raw, timeout=6)
    if stops:
        host.start()
        time.sleep(0.3)
    host.busy.release()


class Miners:
    def __init__(self, world):
        self.world, self.rng = world, random.Random(world.args.seed)
        self.bridges = [each for each in world.clients if "bridge" in each.role] or world.clients

    def run(self):
        while not OVER.wait(self.rng.expovariate(1 / self.world.args.every)):
            self.mine()

    def anyone(self):
        return self.rng.choice(self.bridges if self.rng.random() < 0.55 else self.world.clients)

    def child_of(self, parent, flaw=None):
        sizes = [0, 3, 10, 30, 60, 100, 200] + [self.world.args.big] * self.world.args.big_weight
        return make(parent, self.rng.choice(sizes), flaw)

    def give(self, host, block, raw=None):
        way, relay = self.rng.random(), self.rng.choice(self.world.relays).number
        if "node" in host.role and block.valid and not raw and way < 0.5:
            with host.node.moved:
                if block.parent is host.node.best:
                    _call(host, "node", [block])
                    return host.node.take(block)
        # An RpcNode judges by the header alone, so it would take altered bytes.
        if "bridge" in host.role and not (raw and "templates" in host.role):
            return thread(_submitblock, host, block, raw)
        lends = "state" in host.role and "hidden" not in host.role
        if way < 0.25 and lends and time.time() > host.since + 0.5 and host.busy.acquire(False):
            return thread(_submit_with_state, host, block, raw, stops=way < 0.08)
        flags = ["--relay", relay] * (way > 0.75 and not WITHOUT_UDP & host.role)
        thread(submit, host, [block], *flags, raw=raw)

    def mine(self):
        rng, host = self.rng, self.anyone()
        parent = host.node.best if "node" in host.role else BLOCKS.get(host.tip, self.world.base)
        if (kind := rng.random()) < 0.12:
            self.give(host, invalid := self.child_of(parent, rng.choice(FLAWS)))
            if rng.random() < 0.3:
                self.give(host, make(invalid))
            return
        block = self.child_of(parent)
        if kind < 0.2 and block.used > parent.used:  # An altered witness comes first.
            raw = block.raw
            self.give(self.anyone(), block, raw[:-45] + bytes([raw[-45] ^ 1]) + raw[-44:])
            time.sleep(rng.random() * 0.1)
        if 0.2 < kind < 0.27:  # Its child comes first.
            self.give(self.anyone(), self.child_of(block))
            time.sleep(rng.random())
        rivals = [self.child_of(parent) for _ in range(rng.choice([1, 1, 2]) * (0.3 < kind < 0.5))]
        self.give(host, block)
        for each in rivals + [block] * (0.5 < kind < 0.56):
            self.give(self.anyone(), each)
        if 0.56 < kind < 0.62:  # A late loser, or a short branch that wins.
            depth = rng.choice([1, 2, 3, 10, 40])
            length = depth + 2 if depth < 4 and rng.random() < 0.5 else 1
            thread(submit, self.anyone(), branch(lineage(parent)[depth], length, 5))
