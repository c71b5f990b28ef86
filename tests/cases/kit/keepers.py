"""Three relays, of which only relay 0 keeps the old blocks."""
from kit.followers import padded_chain
from kit.harness import DIR, ROSTER, init, ready, relay, until
from kit.operators import add_setting, edit, lowest_block, save


def one_keeps_all():
    """Returns relay 0 and 400 blocks, of which the others have pruned the first 50 at least."""
    init(3)
    for pruned in 1, 2:
        add_setting(pruned, "retain_blocks = 100")
    keeper, *_ = [relay(i) for i in range(3)]
    assert ready(20, 3)
    made = padded_chain(400, 20_000)
    for first in range(0, len(made), 20):
        save(made[first : first + 20])
    assert until(lambda: min(lowest_block(1), lowest_block(2)) > 50, 15)
    return keeper, made


def roster_without(*relays):
    (file := DIR / "fewer.toml").write_text(ROSTER.read_text())
    for i in relays:
        edit(file, "remove", "--relay", i)
    return file
