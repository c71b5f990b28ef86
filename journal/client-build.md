# A client that is easy to get

## The problem

A model tester needed 11 minutes and 39 CPU-minutes to make the one package, which gave a home node the relay, the lab and RocksDB too.

## The build

Three minutes on four cores are 720 CPU-seconds. Each row is one build with an empty cache, in user and system time, on a machine that others loaded.

| `scripts/build client` | Sources | CPU-seconds |
|---|---|---|
| Only the client's libraries, without debugging data | 199 | 829 |
| With the libraries' headers precompiled | 213 | 806 |
| With our own common headers too, no warnings, and optimising at the link (chosen) | 214 | 633 |

With lanes and the other new code it has 678 CPU-seconds, and takes 218 s on four cores, which misses the target.

Seven sources that took 45 s at `-O2` took 39 s at `-O1`, 40 s without warnings, 44 s with a larger heap for the compiler, 29 s for `-flto`, and 21 s only to parse.
So a lower level of optimisation buys little. A unity build was not tried, since many sources use the same private names.
The package is not optimised at the link, which no cache could keep: with a warm cache it takes 20 s.

## The static program

Debian has no archives of fmt, spdlog, toml++, prometheus-cpp and ISA-L, and its ZeroMQ needs Kerberos, which has none. `scripts/static-libraries` builds
those from Debian's sources. The client's package holds that program, so it depends on no library's version, and Arm needs only a cross compiler.

Running it showed four faults that no other build has. `packaging/check` covers each.

- Our `accept4`, which shields ZeroMQ, looked up the next by `dlsym`. A static program has none, and crashed at its first TCP client.
- The status socket was named through `/proc`, which an empty root lacks.
- ISA-L 2.30's Arm code holds absolute addresses. mold refused it, and GNU ld made a program that did not start.
- QEMU refuses `SO_TIMESTAMPNS`.

## A static program does not end the early SIGHUP

Bridges that SIGHUP ended, of 20 each, by its delay after the `exec`, on a loaded machine:

| | 0 ms | 2 ms | 5 ms | 10 ms |
|---|---|---|---|---|
| Shared libraries | 20 | 20 | 13 | 2 |
| Static | 14 | 0 | 1 | 0 |

The kernel lets the parent go on before the program's first instruction, so no way of linking closes the window. The ordinary build keeps its shared
libraries, since the fault tests preload theirs. The service is `Type=notify`, and gets no such signal.
