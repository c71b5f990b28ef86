#!/usr/bin/python3
"""The lab must list its silent servers however slowly the relays start, as on a busy core.

Each relay sleeps for 6 s before it starts. With --control none does.
"""
import os

from kit.harness import CONTROL, DIR, output, sh, start, until, verdict

(DIR / "late.c").write_text(
    """
#include <string.h>
#include <unistd.h>
__attribute__((constructor)) static void be_late(int count, char** words) {
  if (count > 1 && strstr(words[0], "tessera-relay") && strcmp(words[1], "run") == 0) sleep(6);
}"""
)
sh(f"cc -shared -fPIC -o {DIR}/late.so {DIR}/late.c")
(DIR / "scenario.toml").write_text(
    "relays = 2\nnodes = 3\npools = 1\nnetwork = {silent_servers = 3}\n"
    'client_class = [{name = "all", share = 1, serving_percent = 100}]\n'
    "block = [{at_s = 0, bytes = 20000}]\n"
)
env = os.environ if CONTROL else {**os.environ, "LD_PRELOAD": str(DIR / "late.so")}
lab = start("lab", "tessera-lab", "run", DIR / "scenario.toml", "--out", DIR / "out", env=env)
until(lambda: "Admitting the clients" in output("lab") or lab.poll() is not None, 60)
said = output("lab")
lab.terminate()
lab.wait(60)
verdict("Admitting the clients" in said, said)
