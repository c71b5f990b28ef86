"""Distance between local addresses, by a TUN device."""
import fcntl
import os
import queue
import struct
import threading
import time

from kit.harness import sh

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def delay_udp(network, seconds):
    """Every UDP datagram to these local addresses takes so long."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN_NO_PI))
    sh("ip link set far up && cd /proc/sys/net/ipv4/conf && echo 1 > far/accept_local")
    sh("cd /proc/sys/net/ipv4/conf && echo 0 > far/rp_filter && echo 0 > all/rp_filter")
    sh("ip rule add pref 100 lookup local && ip rule del pref 0")
    sh(f"ip rule add pref 10 iif lo to {network} ipproto udp lookup 5")
    sh("ip route add default dev far table 5")
    flying = queue.Queue()

    def take():
        while packet := os.read(tun, 65536):
            flying.put((time.monotonic() + seconds, packet))

    def give():
        for due, packet in iter(flying.get, None):
            time.sleep(max(0, due - time.monotonic()))
            os.write(tun, packet)

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()
