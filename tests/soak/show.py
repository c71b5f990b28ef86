#!/usr/bin/python3
"""show.py OUT FROM TO PATTERN: prints the record's lines between two times that match a pattern."""
import json
import re
import sys
from pathlib import Path

from checker.history import load


def show(folder, start, end, pattern):
    cuts, hosts = {}, {}
    for line in load(Path(folder)):
        if line["k"] == "setup":
            each = line["addresses"].items()
            hosts = {a: who + "'" * i for who, addresses in each for i, a in enumerate(addresses)}
        if line["k"] == "cutting":
            pairs = line.pop("pairs")
            pairs = pairs[: len(pairs) // 2] if pairs[-1][::-1] in pairs else pairs
            sides = [" ".join(dict.fromkeys(map(hosts.get, side))) for side in zip(*pairs)]
            cuts[line["id"]] = f"{line['name']}: " + " | ".join(sides)
        if line["k"] in ("cutting", "healed"):
            line["name"] = cuts[line["id"]]
        time, noise = line.pop("t"), r'([0-9a-f]{8})[0-9a-f]{56}|\d{4}-\d\d-\d\d [\d:.]+ |["{}]'
        if float(start) <= time <= float(end):
            if re.search(pattern, text := re.sub(noise, r"\1", json.dumps(line))[3:]):
                print(f"{time:.2f}", text[:260])


show(*sys.argv[1:])
