#!/usr/bin/python3
"""A second relay with a running one's key must be refused by `check` and by `run`, before it signs,
with a message that names fronts. The first must go on.
"""
import shutil

from kit.fronts import Site
from kit.harness import DIR, output, run, settings, start, until, verdict
from kit.operators import home, is_ready, said

site = Site(1)
twin = DIR / "net/twin/relay.toml"
twin.parent.mkdir()
shutil.copy(home(0) / "relay.key", twin.parent)
twin.write_text(
    'id = 0\nroster = "../roster.toml"\nkeys = ["relay.key"]\nmonitor = "off"\n'
    'listen = ["10.8.0.1:8500"]\nmesh_listen = ["10.8.0.1:8501"]\n[lab]\ntrace = "trace"\n'
)
checked = run("tessera-relay", "check", "--config", twin)
second = start("twin", "tessera-relay", "run", "--config", twin)
until(lambda: second.poll() is not None, 15)
own = start("own", "tessera-relay", "check", "--config", settings(0), before=site.hosts[0])
verdict(
    (checked.returncode, second.poll(), own.wait()) == (2, 2, 0)
    and "run fronts" in checked.stderr
    and "run fronts" in output("twin")
    and "signed" not in (twin.parent / "trace").read_text()
    and is_ready(0),
    f"check says {said(checked)[:120]}; run exits {second.poll()}",
)
