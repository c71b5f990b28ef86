"""Gives each line a length: the router sends all packets through a program that holds them."""
import random
import subprocess

from kit.harness import DIR, sh, start, until

DEVICE = "far"
# Its input has a byte of milliseconds for each second and third byte of an address.
PROGRAM = """#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
enum { kSlots = 1024 };
typedef struct Packet { struct Packet* next; int size; unsigned char bytes[]; } Packet;
static Packet *first[kSlots], *last[kSlots];
static unsigned char lengths[65536], in[65536];
static long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}
int main(void) {
  struct ifreq name = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
  struct pollfd device = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
  if (!fread(lengths, sizeof lengths, 1, stdin) || ioctl(device.fd, TUNSETIFF, &name)) return 1;
  for (long done = now_ms(); poll(&device, 1, 1) >= 0;) {
    const long now = now_ms();
    for (; done <= now; ++done) {
      for (Packet* packet; (packet = first[done % kSlots]); free(packet)) {
        first[done % kSlots] = packet->next;
        write(device.fd, packet->bytes, packet->size);
      }
    }
    for (int n = 0, size; n < 500 && (size = read(device.fd, in, sizeof in)) > 0; ++n) {
      const int ms = lengths[in[13] << 8 | in[14]] + lengths[in[17] << 8 | in[18]];
      const long slot = (done + ms) % kSlots;
      Packet* packet = malloc(sizeof *packet + size);
      *packet = (Packet){NULL, size};
      memcpy(packet->bytes, in, size);
      *(first[slot] ? &last[slot]->next : &first[slot]) = packet;
      last[slot] = packet;
    }
  }
}
"""


def spread(hosts, most_ms, seed):
    rng, lengths = random.Random(seed), bytearray(65536)
    for address in (address for host in hosts for address in host.addresses):
        _, second, third, _ = map(int, address.split("."))
        lengths[second << 8 | third] = rng.randint(0, most_ms)
    (DIR / "far.c").write_text(PROGRAM)
    (DIR / "lengths").write_bytes(lengths)
    sh(f"cc -O2 -w -o {DIR}/far {DIR}/far.c")
    with open(DIR / "lengths") as file:
        start("far", DIR / "far", stdin=file)
    assert until(lambda: DEVICE in subprocess.check_output(["ip", "link"], text=True), 10)
    sh(f"ip link set {DEVICE} up txqueuelen 20000 && ip route add default dev {DEVICE} table 5")
    sh("for file in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $file; done")
    for host in hosts:
        sh(f"ip rule add pref 10 iif {host.name} lookup 5")
