#!/usr/bin/python3
"""A bad sector in the floor's copy counts as damage after a minute, also on a read-only disk (C14).

The relay then says that it cannot write, and is ready once it can. --control: the sector is sound.
"""
from kit import chain
from kit.harness import CONTROL, DIR, ready, relay, sh, until, verdict
from kit.operators import add_setting, headline, network, save, stop
from kit.stores import failing_reads

FLOOR = DIR / "floor"
network(2)
add_setting(0, f'floor_dir = "{FLOOR}"')
first, _ = relay(0), relay(1)
assert ready()
save(chain.empty_chain(3))
stop(first)
sh(f"mount --bind {FLOOR} {FLOOR} && mount -o remount,bind,ro {FLOOR}")
relay(0, env=failing_reads(f'strstr(path, "/floor-0-") && at == 0 && {int(not CONTROL)}'))
opened = until(lambda: "cannot write its work floor" in headline(0), 80)
sh(f"mount -o remount,bind,rw {FLOOR}")
back = opened and ready()
sh(f"umount -l {FLOOR}")
verdict(back, headline(0))
