"""The rules for processes and packets, and for the recorder itself."""
from checker.rules import Rule

FORBIDDEN = {
    "oversized": Rule.PROTOCOL_SIZE,
    "strayed": Rule.NEIGHBOURS_RELAYS_ONLY,
    "unproxied": Rule.CLIENTS_PROXY,
    "unhidden": Rule.POOLS_KEY,
}


def check_machines(history):
    for line in history.of("exit hang"):
        if not line.get("meant") or line["code"] not in (0, -9, -15):
            history.broke(Rule.CRASH, line, f"{line['k']} {line.get('code', '')}")
    for line in history.of("log"):
        if "ended with" in line["text"]:
            faults = [fault["t"] for fault in history.of("down", line["who"])]
            if "signal 9" not in line["text"] or not any(0 < line["t"] - t < 3 for t in faults):
                history.broke(Rule.CRASH, line, line["text"])
    for line in history.of("wire"):
        for name, packets in line["packets"].items():
            if name not in FORBIDDEN:
                history.counts[name] = packets
            elif packets:
                history.broke(FORBIDDEN[name], line, f"{packets} packets")
    for line in history.of("twin"):
        history.counts["second programs"] += 1
        if line["code"] in (None, 0):
            history.broke(Rule.SECOND, line, line["text"])
    for line in history.of("harness_error"):
        history.broke(Rule.RECORDER, line, line["text"])
    for line in history.of("power"):
        if set(line["canaries"]) != {"synced"}:
            history.broke(Rule.RECORDER, line, line["canaries"])


def count_faults(history):
    for line in history.of("down power"):
        who = line["who"]
        kind = (
            "clients" if who in history.roles else "relays" if who in history.relays else "fronts"
        )
        history.counts[f"{'power cuts' if line['k'] == 'power' else 'faults'} of {kind}"] += 1
    for line in history.of("spoiled"):
        history.counts[f"lines: {line['what']}"] += 1
    history.counts["full disks"] = sum(line["how"] == "full" for line in history.of("down"))
    history.counts["cuts"] = len(history.of("cutting"))
    history.counts["weak ports, stalls and bursts"] = len(history.of("weak"))
    for who in history.setup["addresses"]:
        runs = history.of("start", who)
        history.counts["upgrades"] += runs[0]["old"] and not runs[-1]["old"]
