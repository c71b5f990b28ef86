#!/usr/bin/python3
"""A key file that only root and the service's own user can read must be taken, also if an ACL lets
that user in, as with systemd's LoadCredential=. One that lets anyone else in must be refused.
"""
import os
import shutil
import struct
import subprocess

from kit.harness import BIN, DIR, ROSTER, init, verdict

OWNER, USER, OWN_GROUP, GROUP, MASK, OTHERS = 1, 2, 4, 8, 16, 32
NOBODY, ANY = 65534, 0xFFFFFFFF


def is_taken(*more):
    rights = {
        (OWNER, ANY): 4,
        (USER, NOBODY): 4,
        (OWN_GROUP, ANY): 0,
        (MASK, ANY): 4,
        (OTHERS, ANY): 0,
    }
    rights |= dict.fromkeys(more, 4)
    entries = [struct.pack("<HHI", tag, rights[tag, who], who) for tag, who in sorted(rights)]
    os.setxattr(
        DIR / "pool.key", "system.posix_acl_access", struct.pack("<I", 2) + b"".join(entries)
    )
    command = "./tessera-client", "submit", "--roster", "roster.toml", "--key", "pool.key", "absent"
    said = subprocess.run(command, cwd=DIR, user=NOBODY, group=NOBODY, capture_output=True).stderr
    assert b"absent" in said or b"open to other users" in said, said
    return b"absent" in said


init()
DIR.chmod(0o755)
for file in (BIN / "tessera-client", ROSTER, DIR / "net/pool.key"):
    shutil.copy(file, DIR)
wider = [
    each for each in ((USER, 7), (OWN_GROUP, ANY), (GROUP, 7), (OTHERS, ANY)) if is_taken(each)
]
verdict(is_taken() and not wider, f"taken: {is_taken()}; also with these readers: {wider}")
