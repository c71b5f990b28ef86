#!/usr/bin/python3
"""Nothing can tell a client of a change to an unsigned roster. So `check`, and the command that
removes a relay, must say that clients go on trusting its key. With signers they must not.
"""
from kit.harness import DIR, ROSTER, init, verdict
from kit.operators import command, edit, keygen, said, sign, tool


def warnings(removed):
    results = tool("roster", "remove", "--relay", removed, "--roster", ROSTER), command(0, "check")
    assert all(result.returncode == 0 for result in results), [*map(said, results)]
    return ["names no signers" in said(result) for result in results]


init(4)
unsigned = warnings(3)
edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"))
sign(ROSTER)
signed = warnings(2)
verdict(all(unsigned) and not any(signed), f"{unsigned=}, {signed=}")
