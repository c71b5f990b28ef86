"""A chain whose difficulty changes every ten blocks, so a shorter branch can have more work."""
from kit import chain
from kit.bridges import save
from kit.harness import ROSTER, init, ready, relay


def grow(tip, count, seconds, bits=0x207FFFFF, tag=0):
    def child_of(block):
        time = int.from_bytes(block.raw[68:72], "little") if block.raw else chain.START
        return chain.restamp(chain.mine(block, tag=tag), time + seconds, bits)

    return chain.run_of(count, tip, child_of)


def relays_on_slow_chain():
    """Returns the 30 blocks that they hold, with work 62."""
    init()
    rules = "[chain]\nretarget_interval = 10\nblock_interval_s = 4"
    ROSTER.write_text(ROSTER.read_text().replace("[chain]", rules))
    relay(0)
    relay(1)
    assert ready()
    slow = grow(chain.GENESIS, 30, 10)
    assert save(slow).returncode == 0
    return slow


def fast_branch(slow, height):
    """It starts at height 11, and has more work from 22 on."""
    fast = grow(slow[9], 9, 1, tag=1)
    return fast + grow(fast[-1], height - 19, 1, 0x201FFFFF, 1)
