# client-171: the static client died when it looked up a name

**Found by** a model tester.

**How it showed.** On Debian 11 and 13 it died at the first look-up that reached `myhostname`,
`resolve` or `mdns4_minimal` in `nsswitch.conf`.

**Cause.** A static glibc loads the host's modules, and with them the host's own C library.

**Fix.** The static program tells glibc to use only `files` and `dns`, which are built in. That is one
call, and covers every caller, ZeroMQ too. c-ares was weighed: it would add a dependency, and take the
host's modules from the dynamic programs as well.

**Cost.** The static program knows no name that only a module has, such as one of mDNS.

**Test.** `look_up_a_name` in `packaging/check`.
