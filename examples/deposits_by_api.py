#!/usr/bin/env python3
"""Credits the deposits to one script as deposits.py does, but by the client's --api.

    tessera-client follow --roster roster.toml --state state --api 8406 &
    examples/deposits_by_api.py http://127.0.0.1:8406 books.json AFTER_HASH SCRIPT_IN_HEX \
      [CONFIRMATIONS]

It begins above AFTER_HASH. Either side may stop at any time: the top block in books.json is all
that it needs to go on.
"""
import json
import sys
import time
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

from deposits import Books


def get(url: str) -> HTTPResponse:
    """Status 503 means "try again", and any other refusal needs a person."""
    try:
        response: HTTPResponse = urlopen(url, timeout=30)  # A quiet stream still has comments.
    except HTTPError as refusal:
        if refusal.code != 503:
            sys.exit(refusal.read().decode())
        raise
    return response


def follow(api: str, path: Path, after: str, script: bytes, confirmations: int) -> None:
    books, safe_height = Books.load(path), 0
    for text in get(f"{api}/events?after={books.top or after}"):
        line = json.loads(text[5:]) if text.startswith(b"data:") else {"event": None}
        if line["event"] == "risk":
            safe_height = line["safe_height"]
        elif line["event"] in ("connect", "disconnect"):
            books.take(line, lambda block: get(f"{api}/block/{block}").read(), script)
        else:
            continue
        books.credit(safe_height, confirmations)
        books.save(path)


def main(api: str, books: str, after: str, script: str, confirmations: str = "6") -> None:
    while True:
        try:
            follow(api, Path(books), after, bytes.fromhex(script), int(confirmations))
        except (OSError, HTTPException, json.JSONDecodeError) as error:
            print("paused:", error, file=sys.stderr)
        time.sleep(1)


if __name__ == "__main__":
    if len(sys.argv) not in (5, 6):
        sys.exit(__doc__)
    main(*sys.argv[1:])
