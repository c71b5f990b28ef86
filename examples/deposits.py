#!/usr/bin/env python3
"""Credits the deposits to one script, and holds them while the client sees a risk.

    tessera-client follow --roster roster.toml --state state --blocks blocks --ordered --from N |
      examples/deposits.py blocks SCRIPT_IN_HEX [CONFIRMATIONS]

Whoever cuts an exchange off can show it a chain of their own, and spend the same coins again on
the true one. So can whoever cuts off the miners. Confirmations thus count only up to `safe_height`.
It prints "credit TXID:INDEX VALUE". A kill may repeat the last of those, so key your books by
TXID:INDEX. Its place in the stream and the deposits that wait are kept beside the blocks, in
deposits-SCRIPT_HASH.json. Delete that file whenever you delete the client's state.
"""
import hashlib
import io
import json
import os
import sys
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any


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


@dataclass
class Books:
    seq: int = 0
    top: str = ""
    height: int = 0
    lowest: int = 0  # of all lines so far
    credited_up_to: int = 0
    waiting: list[tuple[int, str]] = field(default_factory=list)  # the lowest first

    @staticmethod
    def load(path: Path) -> "Books":
        return Books(**json.loads(path.read_text())) if path.exists() else Books()

    def take(self, line: dict[str, Any], read: Callable[[str], bytes], script: bytes) -> None:
        """Applies one numbered line."""
        if line["event"] == "gap":
            sys.exit(f"no relay has heights {line['from_height']} to {line['to_height']}")
        if self.seq == 0 and line["seq"] != 1 and not line.get("first"):
            sys.exit("there are no books of this stream's first lines; give the client a new state")
        connects = line["event"] == "connect"
        # Nothing below the stream's first height is told, so the parent there may change.
        begins_anew = connects and line["height"] == self.lowest == self.height + 1
        if self.top not in ("", line["parent" if connects else "hash"]) and not begins_anew:
            sys.exit(f"lines were lost; start the client with --after {self.top}")
        self.seq = line["seq"]
        self.lowest = min(self.lowest, line["height"]) if self.top else line["height"]
        if connects:
            self.top, self.height = line["hash"], line["height"]
            for name, value, to in outputs(read(self.top)):
                if to == script:
                    self.waiting.append((self.height, f"{name} {value}"))
        elif line["height"] <= self.credited_up_to:
            sys.exit(f"block {line['hash']} is undone, and its deposits were credited")
        else:
            self.top, self.height = line["parent"], line["height"] - 1
            self.waiting = [each for each in self.waiting if each[0] <= self.height]

    def credit(self, safe_height: int, confirmations: int) -> None:
        confirmed = min(safe_height, self.height) + 1 - confirmations
        while self.waiting and self.waiting[0][0] <= confirmed:
            self.credited_up_to, deposit = self.waiting.pop(0)
            print("credit", deposit, flush=True)

    def save(self, path: Path) -> None:
        with open(path.with_suffix(".new"), "w") as draft:
            print(json.dumps(asdict(self)), file=draft, flush=True)
            os.fsync(draft)
        os.replace(draft.name, path)


def main(blocks: str, script: str, confirmations: str = "6") -> None:
    ours, safe_height, hold = bytes.fromhex(script), 0, "starting"
    path = Path(blocks, f"deposits-{hashlib.sha256(ours).hexdigest()}.json")
    books = Books.load(path)
    for line in map(json.loads, sys.stdin):
        if line["event"] == "risk":
            if line["hold"] != hold:
                print(f"paused: {line['hold']}" if line["hold"] else "crediting", flush=True)
            safe_height, hold = line["safe_height"], line["hold"]
        elif line["event"] in ("connect", "disconnect", "gap") and line["seq"] > books.seq:
            books.take(line, lambda block: Path(blocks, f"{block}.raw").read_bytes(), ours)
        else:
            continue
        books.credit(safe_height, int(confirmations))
        books.save(path)


if __name__ == "__main__":
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    main(*sys.argv[1:])
