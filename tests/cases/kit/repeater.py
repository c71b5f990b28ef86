"""A sender that is faster than Python."""
import mmap
import os

from kit.harness import DIR, sh, start
from kit.wire import u32

REPEAT_C = r"""#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>
int crypto_shorthash(void*, const void*, unsigned long long, const void*);
struct Slot { int socket, size; char key[16]; unsigned datagram[122]; };
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
int main(int count, char** words) {
  long slots = atol(words[1]), rate = atol(words[2]), sent = 0;
  struct Slot* all = mmap(0, slots * sizeof *all, PROT_READ, MAP_SHARED, 0, 0);
  for (double began = now(); now() < began + 70; usleep(500)) {
    for (int i = 0; i < 1000 && sent < (now() - began) * rate; ++i, ++sent) {
      struct Slot slot = all[sent % slots];
      char* bytes = (char*)slot.datagram;
      slot.datagram[5] = 0x80000000 + sent;
      crypto_shorthash(bytes + slot.size - 8, bytes, slot.size - 8, slot.key);
      send(slot.socket, bytes, slot.size, 0);
    }
  }
}"""


class Repeater:
    """For 70 s it sends one message in each of these (socket, session) in turn, so many a second in
    all, each time with a new counter and seal.
    """

    def __init__(self, senders, kind, payload, rate):
        if not (DIR / "repeat").exists():
            (DIR / "repeat.c").write_text(REPEAT_C)
            sh(f"cc -O2 -o {DIR}/repeat {DIR}/repeat.c -l:libsodium.so.23")
        file = os.memfd_create("slots")
        for socket, session in senders:
            datagram = session.seal(kind, payload)
            slot = u32(socket.fileno()) + u32(len(datagram)) + session.secret + datagram
            os.write(file, slot.ljust(512, b"\0"))
        self.slots = mmap.mmap(file, 0)
        sockets = {socket.fileno() for socket, _ in senders}
        start("sender", DIR / "repeat", len(senders), rate, stdin=file, pass_fds=sockets)
