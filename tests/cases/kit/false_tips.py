"""What a stand-in on the mesh may say that it holds."""
from kit import chain
from kit.wire import u32, u64

EASIEST = 0x207FFFFF


def header_on(parent, seconds, tag=0, bits=EASIEST):
    """It has the work that it claims, and no body."""
    head = u32(4) + bytes.fromhex(parent)[::-1] + tag.to_bytes(32, "little") + u32(seconds)
    target = (bits & 0xFFFFFF) << 8 * ((bits >> 24) - 3)
    headers = (head + u32(bits) + u32(nonce) for nonce in range(2**32))
    return next(h for h in headers if int.from_bytes(chain.sha2(h), "little") <= target)


def holdings_of(header, height, work):
    info = header + u32(1000) + u32(0) + bytes(128)
    return info + u32(height) + work.to_bytes(32, "little") + u64(1) + bytes(3)
