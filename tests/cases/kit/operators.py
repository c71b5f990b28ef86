"""What the operator's cases share: relays with a roster file each, the operator's commands, and
blocks.
"""
import json
import re
import shutil
import time

from kit.harness import DIR, ROSTER, init, run, settings, sh


def soon(holds, seconds):
    """Whether it held at any moment within so many seconds."""
    end = time.time() + seconds
    while not holds():
        if time.time() > end:
            return False
        time.sleep(0.05)
    return True


def tool(*args, program="tessera-relay"):
    return run(program, *args)


def home(i):
    return DIR / f"net/relay-{i}"


def own(i):
    return home(i) / "roster.toml"


def command(i, *args):
    return tool(*args, "--config", settings(i))


def keygen(file):
    return tool("keygen", file).stdout.strip()


def said(result):
    return f"exit {result.returncode}: {(result.stdout + result.stderr).strip()}"


def edit(file, *args, program="tessera-relay"):
    result = tool("roster", *args, "--roster", file, program=program)
    assert result.returncode == 0, said(result)
    return result.stdout


def sign(file, **more):
    return edit(file, "sign", "--key-file", DIR / "signer.key", **more)


def reload(i):
    result = command(i, "reload")
    assert result.returncode == 0, said(result)
    return result.stdout


def status(i):
    result = command(i, "status", "--json")
    return json.loads(result.stdout) if result.returncode in (0, 1) else None


def height(i):
    return (status(i) or {"tip": {"height": -1}})["tip"]["height"]


def serial(i):
    return (status(i) or {"roster": {"serial": -1}})["roster"].get("serial")


def is_ready(i):
    return command(i, "status").returncode == 0


def headline(i):
    return (lambda r: (r.stdout + r.stderr).split("\n")[0])(command(i, "status"))


def stop(process):
    process.terminate()
    process.wait(20)


def set_keys(i, *names):
    settings(i).write_text(
        re.sub(r"keys = .*", f"keys = {json.dumps(names)}", settings(i).read_text())
    )


def add_setting(i, line):
    settings(i).write_text(settings(i).read_text() + line + "\n")


def network(relays, signed=False, **more):
    """Writes the files. Each relay has its own copy of the roster, as on separate servers; ROSTER
    is the master copy.
    """
    init(relays)
    if signed:
        edit(ROSTER, "add-signer", "--key", keygen(DIR / "signer.key"), **more)
        sign(ROSTER, **more)
    give_own_rosters(relays)


def give_own_rosters(relays):
    for i in range(relays):
        shutil.copy(ROSTER, own(i))
        settings(i).write_text(settings(i).read_text().replace("../roster.toml", "roster.toml"))


def publish(at, relays):
    """Signs the master copy, reloads one relay with it, and waits until the others have it."""
    sign(ROSTER)
    shutil.copy(ROSTER, own(at))
    reload(at)
    wanted = int(re.search(r"serial = (\d+)", ROSTER.read_text())[1])
    for i in relays:
        assert soon(lambda: serial(i) == wanted, 15)


def change_key(i, at, relays):
    """The manual's four steps for relay `i`, with each edition reloaded at relay `at` alone."""
    public = keygen(home(i) / "new.key")
    set_keys(i, "relay.key", "new.key")
    reload(i)
    for step in ("next-key", "--key", public), ("promote",):
        edit(ROSTER, *step, "--relay", i)
        publish(at, relays)
    set_keys(i, "new.key")
    reload(i)
    (home(i) / "relay.key").unlink()


def send(some, *flags, roster=None, timeout=10, program="tessera-client"):
    """Submits blocks in order. Exit 0 means that all are saved."""
    files = [DIR / f"{block.hash}.raw" for block in some]
    for block, file in zip(some, files):
        file.write_bytes(block.raw)
    return run(
        program, "submit", "--roster", roster or ROSTER, "--timeout", timeout, *flags, *files
    )


def save(some, *flags, **more):
    result = send(some, *flags, **more)
    assert result.returncode == 0, said(result)[-600:]


def cut_link(i, j):
    """Drops all that these two relays send each other."""
    ports = re.findall(r'mesh_addresses = \["[\d.]+:(\d+)', ROSTER.read_text())
    sh("nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; }'")
    for source, target in (i, j), (j, i):
        sh(f"nft add rule inet cut in udp sport {ports[source]} udp dport {ports[target]} drop")


def make_new(i):
    """Leaves no sign that the relay has held blocks."""
    shutil.rmtree(home(i) / "data", ignore_errors=True)
    for copy in home(i).glob("floor-*"):
        copy.unlink()


def lowest_block(i):
    return status(i)["store"]["lowest_block"]


def lose_editions(i):
    """Takes the data directory, and the editions' copy beside the key, so that peers must help."""
    shutil.rmtree(home(i) / "data")
    for copy in home(i).glob("signed-roster-*"):
        copy.unlink()
