#!/usr/bin/python3
"""A coin database that is built again while a snapshot is being saved must be right: the relay must
still reject a double spend.

Relay 0 offers a snapshot at height 63. The operator makes a newer one at 64, whose last fsync is
slow (a second or two). Meanwhile a table of the coin database is lost, and the next block makes
the relay build the database again. Later a block spends, for the second time, a coin that block
64 made and block 65 spent. Relay 1 rejects it; relay 0 must too.

--control: the fsync is over before the table is lost.
"""
import os
import time

from kit import chain
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    events,
    init,
    ready,
    relay,
    settings,
    sh,
    sha2,
    start,
    state,
    submit,
    until,
    verdict,
)
from kit.meters import coinbase_block, like_tessera, submit_all
from kit.stores import data, height

(DIR / "stall.c").write_text(
    r"""
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The sync of a finished snapshot.new makes the file $STALLED, and takes until that is removed. */
int fdatasync(int fd) {
  char link[64], path[4096] = "", first = 0;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/snapshot.new")) {
    int file = open(path, O_RDONLY);
    if (read(file, &first, 1) == 1 && first) {
      close(creat(getenv("STALLED"), 0600));
      while (access(getenv("STALLED"), F_OK) == 0) usleep(1000);
    }
    close(file);
  }
  return syscall(SYS_fdatasync, fd);
}"""
)
sh(f"cc -shared -fPIC -o {DIR}/stall.so {DIR}/stall.c")
STALLED, COINS = DIR / "stalled", chain.outputs([1000]) * 48_000


def begin_snapshot(block):
    command = start(
        "snapshot", "tessera-relay", "snapshot", "--config", settings(0), "--block", block.hash
    )
    assert until(STALLED.exists, 30)
    return command


def coin_of(block):
    return sha2(block.raw[81:]), 0, 1000


def tables():
    return set(data(0).glob("coindb-*.sst"))


init()
like_tessera()
ROSTER.write_text(
    ROSTER.read_text().replace("max_block_weight = 0", "max_block_weight = 0\nmaturity = 1")
)
relay(0, env={**os.environ, "LD_PRELOAD": str(DIR / "stall.so"), "STALLED": str(STALLED)})
relay(1)
assert ready()
main = [chain.GENESIS]
for _ in range(63):
    main.append(coinbase_block(main[-1], COINS, 48_000))
submit_all(main[1:])
command = begin_snapshot(main[63])
STALLED.unlink()
assert command.wait() == 0

payment = chain.spend([coin_of(main[1])], [900])
main.append(chain.mine(main[-1], [payment]))
main.append(chain.mine(main[-1], [chain.spend([payment.coin(0)], [800])]))
main.append(chain.mine(main[-1], [chain.spend([coin_of(block)], [900]) for block in main[2:50]]))
submit_all(main[64:66])
time.sleep(2)

command = begin_snapshot(main[64])
stalled_at = time.monotonic()
if CONTROL:
    STALLED.unlink()
    command.wait()
old = tables()
for table in old:
    table.unlink(missing_ok=True)  # A compaction may just have taken it.
start(
    "submit",
    "tessera-client",
    "submit",
    "--roster",
    ROSTER,
    (DIR / "66").write_bytes(main[66].raw) and DIR / "66",
)
assert until(
    lambda: tables() or (data(0) / "coindb-incoming").exists(), 30
), "the database was not built again"
STALLED.unlink(missing_ok=True)
stall = time.monotonic() - stalled_at
assert command.wait() == 0 and until(lambda: height(0) == 66, 60)

for _ in range(20):
    main.append(coinbase_block(main[-1], COINS, 48_000))
submit_all(main[67:])
time.sleep(2)
start("follow", "tessera-client", "follow", "--roster", ROSTER)
assert until(lambda: state("follow") == "fresh", 10)
double_spend = chain.mine(main[-1], [chain.spend([payment.coin(0)], [700])])
answers = [submit(double_spend.raw, "--relay", i) for i in range(2)]
served = double_spend.hash in [event["hash"] for event in events("follow", "tip")]
verdict(
    not served and height(0) == main[-1].height,
    (
        f"after an fsync of {stall * (not CONTROL):.1f} s the heights are {height(0)} and"
        f" {height(1)}; the double spend became a client's tip: {served}; relay 0:"
        f" {answers[0].stderr[-120:]!r}; relay 1: {answers[1].stderr[-120:]!r}"
    ),
)
