#!/usr/bin/python3
"""No key may appear twice in a roster. A relay's key, which lies on a server, is named as a signer.

With --control the signer has a key of its own.
"""
from kit.harness import CONTROL, DIR, ROSTER, init, verdict
from kit.operators import home, keygen, said, tool

init()
own = keygen(DIR / "signer.key")
key = own if CONTROL else tool("pubkey", home(0) / "relay.key").stdout.strip()
added = tool("roster", "add-signer", "--roster", ROSTER, "--key", key)
verdict(added.returncode == (0 if CONTROL else 2), said(added))
