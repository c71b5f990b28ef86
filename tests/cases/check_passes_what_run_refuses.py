#!/usr/bin/python3
"""`check` must try the settings as `run` would. --control has sound settings."""
import re

from kit.harness import CONTROL, ready, relay, settings, verdict
from kit.operators import command, home, is_ready, keygen, network, soon, stop

network(2)
first = relay(0)
relay(1)
assert ready()
stop(first)
keygen(home(0) / "feed.key")
text, wrong = settings(0).read_text(), []
monitor = '"127.0.0.1:9403"' if CONTROL else re.search("monitor = (.*)", text)[1]
for name, changed in {
    "feed on the monitor's port": text + f'feed_listen = {monitor}\nfeed_key = "feed.key"\n',
    "another relay's data_dir": text.replace('"data"', '"new"' if CONTROL else '"../relay-1/data"'),
}.items():
    settings(0).write_text(changed)
    sound = command(0, "check").returncode == 0
    process = relay(0)
    assert soon(lambda: process.poll() is not None or is_ready(0), 20)
    wrong += [name] * (sound and process.poll() == 2)
    stop(process)
verdict(not wrong, f"`check` says sound and `run` exits 2: {wrong}")
