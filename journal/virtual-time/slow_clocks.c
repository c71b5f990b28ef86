// A throwaway trial: every process of a real run sees its clocks go SLOW times slower.
//   cc -O2 -shared -fPIC -DSLOW=4 slow_clocks.c -o slow.so
//   LD_PRELOAD=$PWD/slow.so tessera-lab run S.toml --out out
// The kernel's clock cannot be slowed. So the scenario's relay_port_mbit must be divided by SLOW,
// and the relays must go without their gate, which dates passes by that clock: no flood can run.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <sys/socket.h>
#include <time.h>

#define REAL(name)           \
  static typeof(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static const int64_t kSecond = 1000000000;
static const int64_t kDate = 1799000000 * kSecond;  // where both wall clocks agree

static int64_t ns(const struct timespec* t) { return t->tv_sec * kSecond + t->tv_nsec; }
static struct timespec spec(int64_t t) { return (struct timespec){t / kSecond, t % kSecond}; }
static int64_t base(clockid_t clock) { return clock == CLOCK_REALTIME ? kDate : 0; }
static struct timespec shown(clockid_t clock, const struct timespec* t) {
  return spec(base(clock) + (ns(t) - base(clock)) / SLOW);
}

int clock_gettime(clockid_t clock, struct timespec* t) {
  REAL(clock_gettime);
  const int result = real(clock, t);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME)
    *t = shown(clock, t);
  return result;
}
int nanosleep(const struct timespec* time, struct timespec* left) {
  REAL(nanosleep);
  const struct timespec longer = spec(ns(time) * SLOW);
  return real(&longer, left);
}
int ppoll(struct pollfd* all, nfds_t count, const struct timespec* time, const sigset_t* mask) {
  REAL(ppoll);
  const struct timespec longer = spec(time ? ns(time) * SLOW : 0);
  return real(all, count, time ? &longer : 0, mask);
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const struct timespec* until) {
  REAL(pthread_cond_clockwait);
  const struct timespec later = spec(base(clock) + (ns(until) - base(clock)) * SLOW);
  return real(condition, mutex, clock, &later);
}
int recvmmsg(int socket, struct mmsghdr* all, unsigned most, int flags, struct timespec* time) {
  REAL(recvmmsg);
  const int count = real(socket, all, most, flags, time);
  for (int i = 0; i < count; ++i) {
    struct msghdr* header = &all[i].msg_hdr;
    for (struct cmsghdr* it = CMSG_FIRSTHDR(header); it; it = CMSG_NXTHDR(header, it)) {
      struct timespec* stamp = (struct timespec*)CMSG_DATA(it);
      if (it->cmsg_level == SOL_SOCKET && it->cmsg_type == SCM_TIMESTAMPNS)
        *stamp = shown(CLOCK_REALTIME, stamp);
    }
  }
  return count;
}
int bpf_object__load(void* gate) { return -EPERM; }
