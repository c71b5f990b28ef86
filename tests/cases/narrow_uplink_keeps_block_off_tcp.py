#!/usr/bin/python3
"""A block that cannot leave by UDP must leave by a TCP server that the roster lists.

The submitter's UDP packets of over 1,200 bytes are dropped, so only its polls and offers arrive.
"""
from kit.followers import padded_chain
from kit.harness import DIR, ROSTER, run, sh, verdict
from kit.neighbours import relays
from kit.tcp import list_servers, volunteer

CLIENT, SERVER = "127.0.2.1", "127.0.4.1"

relays()
volunteer("server", SERVER)
list_servers(SERVER)
sh(f"nft 'add rule ip t in ip saddr {CLIENT} meta l4proto udp meta length > 1200 drop'")
(DIR / "block").write_bytes(padded_chain(1, 200_000)[0].raw)
flags = "--roster", ROSTER, "--bind", CLIENT, "--timeout", 20
done = run("tessera-client", "submit", *flags, DIR / "block")
verdict(done.returncode == 0, (done.stderr + done.stdout).strip())
