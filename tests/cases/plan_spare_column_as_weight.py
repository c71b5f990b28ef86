#!/usr/bin/python3
"""In a sheet with no weights each row counts once, a spare column is only named, and a misspelt one
is refused (placement.md, Files).

Three lists of pools have `name`, `asn` and one more column. None of them holds a weight.

--control gives each list a `hash_percent` column of equal weights as well.
"""
import json

from kit.harness import CONTROL, DIR, run, verdict

(DIR / "graph.txt").write_text(
    "1|2|-1\n1|3|-1\n2|101|-1\n3|102|-1\n2|103|-1\n2|10|-1\n3|11|-1\n10|11|0\n"
)
head, tail = (",hash_percent", ",10") if CONTROL else ("", "")
faults = []
for column, cells, misspelt in [
    ("rank", "123", False),
    ("country", ["DE", "FR", "US"], False),
    ("own24", "100", True),
]:
    rows = "".join(f"pool-{i},{101 + i},{cell}{tail}\n" for i, cell in enumerate(cells))
    (DIR / "pools.csv").write_text(f"name,asn,{column}{head}\n{rows}")
    result = run(
        "tessera-plan",
        "advise",
        "--topology",
        DIR / "graph.txt",
        "--relays",
        "10,11",
        "--pools",
        DIR / "pools.csv",
        "--json",
    )
    shares = (
        [round(pool["share_percent"]) for pool in json.loads(result.stdout)["pools"]]
        if result.returncode == 0
        else None
    )
    asks_for_weight = result.returncode == 2 and "--weight" in result.stderr
    if not (result.returncode == 2 if misspelt else shares == [33, 33, 33] or asks_for_weight):
        faults.append(
            f"with `{column}`: exit {result.returncode}, "
            + (f"shares {shares}" if shares else result.stderr.split("csv: ")[-1])
        )
verdict(
    not faults, "; ".join(faults) or "spare columns are left out, and the misspelt one is refused"
)
