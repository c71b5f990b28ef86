#!/usr/bin/python3
"""A number that can be read two ways must be refused. A German spreadsheet is saved with tabs, and
with commas. Its weights are 1.146 (over a thousand) and 320,5, whose comma shows what the point is.

With --control the first has no thousands separator.
"""
import json

from kit.harness import CONTROL, DIR, run, verdict

(DIR / "links").write_text("10|11|0\n" + "".join(f"1|{n}|-1\n" for n in (10, 11, 20, 21)))
first, faults = "1146" if CONTROL else "1.146", []
for gap in "\t", ",":
    rows = ("name", "asn", "hashrate"), ("A", "20", first), ("B", "21", '"320,5"')
    (DIR / "pools.csv").write_text("".join(gap.join(row) + "\n" for row in rows))
    files = "--topology", DIR / "links", "--pools", DIR / "pools.csv"
    result = run("tessera-plan", "advise", *files, "--relays", "10,11", "--json")
    if CONTROL or result.returncode != 2:
        share = json.loads(result.stdout)["pools"][0]["share_percent"]
        faults += [f"with {gap!r}, A has {share:.2f}%, not 78.15%"] * (abs(share - 78.15) > 0.01)
verdict(not faults, "; ".join(faults) or "refused, or read rightly")
