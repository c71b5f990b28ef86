#!/usr/bin/python3
"""A command that edits the roster must end, also if the file lies in a running relay's `data_dir`
or a running client's `--state`.

With --control each file lies one folder above.
"""
import shutil
import subprocess

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, run, settings, until, verdict
from kit.operators import home, network, save

network(2)
data, state = home(0) / "data", DIR / "node/state"
files = [(folder.parent if CONTROL else folder) / "listed.toml" for folder in (data, state)]
for folder, file in zip((data, state), files):
    folder.mkdir(0o700, parents=True, exist_ok=True)
    shutil.copy(ROSTER, file)
settings(0).write_text(settings(0).read_text().replace("roster.toml", str(files[0])))
relay(0), relay(1)
assert ready()
save(blocks := chain.empty_chain(3))
node = Run("--state", state, roster=files[1])
assert until(lambda: node.at(blocks[-1]), 10)

hung = []
for words in (
    ("snapshot", "--depth", 1, "--update-roster", "--config", settings(0)),
    ("roster", "remove", "--pool", "pool-0", "--roster", files[0]),
    ("roster", "remove", "--relay", 1, "--roster", files[1]),
):
    try:
        assert run("tessera-relay", *words, timeout=8).returncode == 0
    except subprocess.TimeoutExpired as waited:
        hung.append(f"`{words[0]} {words[1]}` hangs, and has said {waited.stderr}")
verdict(not hung, "; ".join(hung) or "all three end")
