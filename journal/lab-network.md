# The lab's network, and when a run is void

## Links without netem

The kernel that this was built on has `tbf` and veth but no netem. Each relay gets a namespace and a
veth with `tbf`, so its port is capped outside its own code. The roster gives every relay a mesh
address that belongs to a forwarder in the lab, which applies delay, loss, partitions and hijacks,
and passes trains on whole. Its worst lateness in a full-size run was 7 to 53 ms. Firewall rules
could have made partitions, but not delay, tampering or replay, so one mechanism does all of them.

## Leaving nothing behind

Named namespaces and a clean-up handler do not survive SIGKILL. So the run is the first process of
an anonymous PID namespace, and the kernel removes every process and interface when it dies. Files
could have vanished the same way on a private tmpfs, but `fsync` is free there, which would flatter
every time. They go on the real disk, and a keeper in its own process group removes them.

The keeper first had its own session. With the kernel's autogroups that gave a 14,350-client run the
same share of the cores as any one shell, whatever its niceness. A process group is enough.

## The lag limit

Worst lag of the swarm, with 14,350 clients on 32 cores unless stated:

| Run | Lag | Promises |
|---|---|---|
| attack.toml, with priority over the host's other programs | 0.25 s | held |
| typical.toml | 0.62 s | held |
| herd-loopback.toml | 0.83 s | held |
| 16 relays, 4 MB blocks | 0.85 s | held |
| attack.toml and herd-wan.toml, beside compilers (load 60 to 95) | 2.4 s | broken |
| 143,500 clients | 5.0 s | broken |

The first limit was 1 s. Sound runs came within 15% of it, because a herd is bound by the cores and
queues work by design. It is now 2 s for the swarm, which changes none of these verdicts, and 1 s for
faults and the mesh. Voiding only the runs that failed was rejected: the rule must not depend on the
result.

## Counting the flood

A veth counts a segmented train as one packet. The UDP counters of the relay's namespace count each
datagram, but honest ones too. The lab takes the lesser of that count and the generator's. On
attack.toml this gave 2,999,276 a second for 3,000,000 ordered, and 62% on the starved run above.
