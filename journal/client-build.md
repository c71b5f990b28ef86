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

With lanes and the other new code it had 678 CPU-seconds, and took 218 s on four cores, which missed the target. None of these sums has the link,
which takes 134 more: mold forks, so `time` does not see it.

Seven sources that took 45 s at `-O2` took 39 s at `-O1`, 40 s without warnings, 44 s with a larger heap for the compiler, 29 s for `-flto`, and 21 s only to parse.
So a lower level of optimisation buys little.
The package is not optimised at the link, which no cache could keep: with a warm cache it takes 20 s.

## Compiling each template once

`-ftime-report` gave over half of each slow source to instantiating templates. A precompiled header does not save that: GCC instantiates the functions
at the end of each source, so even the short `keygen_command.cpp` took 3.5 s. One build for each row, on a loaded machine, without the link:

| | CPU-seconds |
|---|---|
| Before | 635 |
| Each folder as one unit | Did not compile. Six folders gave some private name two meanings, and four of those are protocol logic. |
| Only the four folders that use Asio, CLI11 or JSON as one unit each, and the tracker's headers precompiled for the rest (chosen) | 437 |

The units gain about three quarters of that, and took two renamings. The full build still compiles each source alone, so only `scripts/build client` and `scripts/package` show a new clash.
The flags are the same. A whole build on four cores that it shared with other work (a load of 70 to 108 on 32) took 207 s, with 475 CPU-seconds before the link.
That suggests 150 to 170 s on idle ones, which is an estimate.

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
