#!/usr/bin/python3
"""A relay that says it is ready must serve clients, also in a container with a monotonic clock of
its own.

The relays run in a time namespace whose monotonic clock is a minute ahead of the host's, as in a
container that was restored from a checkpoint or given a time offset. They may refuse to start
there, with exit code 2.

--control gives the namespace no offset.
"""
from kit.harness import (
    CONTROL,
    ROSTER,
    blocks,
    init,
    output,
    ready,
    relay,
    run,
    settings,
    start,
    state,
    submit,
    until,
    verdict,
)


offset = "0" if CONTROL else "60"
init()
relays = [
    relay(i, before=["unshare", "--time", "--fork", "--monotonic", offset, "--boottime", offset])
    for i in (0, 1)
]
if not ready():
    verdict(
        all(r.poll() == 2 for r in relays), f"the relays are not ready: {output('relay-0')[-300:]}"
    )
start("follow", "tessera-client", "follow", "--roster", ROSTER)
block, raw = next(blocks(1000))
result = submit(raw)
delivered = until(lambda: block in output("follow"), 5)
status = run("tessera-relay", "status", "--config", settings(0))
verdict(
    result.returncode == 0 and delivered,
    (
        f"`status` exits {status.returncode} ({status.stdout.splitlines()[0]};"
        f" {status.stdout.splitlines()[-1]}); `submit` exits {result.returncode}; the client is"
        f" {state('follow')}"
    ),
)
