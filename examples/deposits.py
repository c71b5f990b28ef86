#!/usr/bin/env python3
"""Credits the deposits to one script, and stops while the client is not `fresh`.

    tessera-client follow --roster roster.toml --blocks blocks --ordered --from HEIGHT |
      examples/deposits.py blocks SCRIPT_IN_HEX [CONFIRMATIONS]

Whoever cuts an exchange off can show it a chain of their own, and spend the same coins again on
the true one. So confirmations count only while a relay's signature proves the tip to be the newest.
It prints "credit TXID:INDEX VALUE". After a restart it prints those from HEIGHT up again, so key
your books by TXID:INDEX.
"""
import hashlib
import io
import json
import sys
from collections.abc import Iterator
from pathlib import Path


def outputs(block: bytes) -> Iterator[tuple[str, int, bytes]]:
    """The name, value and script of each."""
    data = io.BytesIO(block)

    def count() -> int:
        first = data.read(1)[0]
        return first if first < 253 else int.from_bytes(data.read(1 << first - 252), "little")

    data.seek(80)
    for _ in range(count()):
        version = data.read(4)
        has_witnesses = block[data.tell()] == 0
        begin = data.seek(2 * has_witnesses, io.SEEK_CUR)
        for _ in range(inputs := count()):
            data.read(36)
            data.read(count() + 4)
        paid = [(data.read(8), data.read(count())) for _ in range(count())]
        body = block[begin : data.tell()]
        for _ in range(inputs * has_witnesses):
            for _ in range(count()):
                data.read(count())
        txid = hashlib.sha256(hashlib.sha256(version + body + data.read(4)).digest()).digest()
        for index, (value, script) in enumerate(paid):
            yield f"{txid[::-1].hex()}:{index}", int.from_bytes(value, "little"), script


def main(blocks: str, script: str, confirmations: str = "6") -> None:
    ours, fresh, tip = bytes.fromhex(script), False, 0
    waiting: dict[int, list[str]] = {}  # by height
    credited_up_to = 0
    for line in map(json.loads, sys.stdin):
        if line["event"] == "status":
            fresh = line["state"] == "fresh"
            print("crediting" if fresh else f"paused: {line['detail']}", flush=True)
        elif line["event"] == "connect":
            tip = line["height"]
            paid = outputs(Path(blocks, line["hash"] + ".raw").read_bytes())
            if deposits := [f"{name} {value}" for name, value, to in paid if to == ours]:
                waiting[tip] = deposits
        elif line["event"] == "disconnect":
            if line["height"] <= credited_up_to:
                sys.exit(f"block {line['hash']} is undone, and its deposits were credited")
            waiting.pop(line["height"], None)
            tip = line["height"] - 1
        elif line["event"] == "gap":
            sys.exit(f"no relay has heights {line['from_height']} to {line['to_height']}")
        while fresh and waiting and tip - min(waiting) + 1 >= int(confirmations):
            for deposit in waiting.pop(credited_up_to := min(waiting)):
                print("credit", deposit, flush=True)


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    main(*sys.argv[1:])
