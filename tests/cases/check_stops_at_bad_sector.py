#!/usr/bin/python3
"""`check` judges as `run` does, since the packaged unit runs it first. `run` outlasts a bad sector
at the start of the newest log. --control has no bad sector.
"""
from kit import chain
from kit.harness import CONTROL, ready, relay, run, settings, verdict
from kit.operators import network, said, save, stop
from kit.stores import failing_reads, logs

network(2)
relays = [relay(i) for i in range(2)]
assert ready()
save(chain.empty_chain(5))
stop(relays[0])
sector = failing_reads(f'strstr(path, "{logs(0)[-1].name}") && at < 4096 && !{int(CONTROL)}')
checked = run("tessera-relay", "check", "--config", settings(0), env=sector)
verdict(
    checked.returncode == 0 and CONTROL != ("Input/output error" in checked.stdout), said(checked)
)
