# A first use, from the manual alone

## The problem

The tests ran each feature on loopback, as root, in the order in which it was meant to be used. The units had
never run under systemd. So the package was installed on five Debian 12 systems, each with its own
systemd in namespaces of one machine (Linux 7.3), and the manual was followed: three relays on port 443,
a pool's and a node's bridge with bcoin, a signed roster with a quorum of two, a move, a revocation, an
upgrade in place, a purge, and Prometheus at its default interval. Then each known fault was tried again
with other inputs.

## What it found

| Step | What happened | Change |
|---|---|---|
| A move, with another relay reloaded first | The relay that was to move never got the roster, and stayed cut off. | [Answer it at its old address](signed-rosters.md#moving) |
| A revocation made in an older file | The reload said "Serial 2 is signed". No client would ever take it. | The reload is refused. |
| A node that is slow over a pool's block | The block counted as given, and its children went ahead. The node refused them, and `--node-rpc` never sent them again. | Children wait, and a refused block goes again in its turn. |
| `[validator]` added to a relay with blocks | `check` passed, and the restart left the relay down. | `check` reads the newest log's first frame. |
| `status` right after `systemctl start` | "Not running" | `status --wait`. `Type=notify` was not built: it needs libsystemd, and would not help an upgrade, which waits for the resync. |
| A revoked relay | Its status said only "advertising". | It says "isolated". |
| `tessera-client status` | Up to 1 s older than the lines already printed, and 1.06 s with `--roster` | A snapshot before each event; 0.09 s |
| A bridge that takes a roster | Nothing showed it. | A log line, a metric, and `status` |
| An unreadable cookie file | "filesystem error: status" | The relay's advice, for both |
| `ulimit -f` | SIGXFSZ killed a bridge. | It fails like a full disk. |
| A 15 MB sheet without a header | Over 8 s: six passes, a byte at a time | The header is sought in the first 64 KiB. |
| A history of `/dev/zero`, or a line of `[` | No end; 1.1 GB | Limits for the file and for a line |
| A TOML list of 7 million numbers | 550 MB | 500,000 values at most |
| A program with its own event loop, written for 0.1.0 | It did not compile, for a renamed class. | The old name stays. |
| An opening as in BIP 324, which Bitcoin Core 27 tries first | The log said that the node was on another network. | It says what happens. |
| `routers` with AS 0 | Files that BIRD refused | The row is refused. |

## What held

- A client had a revocation 3.9 s after the reload, and one that had missed 200 editions caught up in 0.7 s.
- A client whose only relay had a validator that was down or hung, or a mesh that lost large datagrams, was `stale`
  after 4.8 to 5.3 s.
- GSO refused with five different errors, no GRO, and a client without IPv6.
- `submitblock` with a password from curl, wget, Node.js, Java, Perl's LWP, and Python's urllib, requests and bitcoinlib.
- Of 15 private transactions, ten from a real bridge of 0.1.0, none reached a follower or crossed the mesh readable,
  by a capture of every datagram. All ten public ones reached the follower before their block.
- Clients of both releases in a mesh of both, through a rolling upgrade.
- `TesseraLargePoolSilent` fired. Prometheus ran every query of the dashboard. Grafana itself was not tried.

## Left as it is

- A new client with only relays of 0.1.0 gets no tip on a chain of over 672 blocks, and blames small datagrams.
  Reading all headers when an anchor does not come would be code for old programs alone, so relays are upgraded first.
- A hook writes to the client's standard error, so one that prints waits while that is unread. Passing its output
  through the log would break a hook that outlives the client.
- Chunk lines that end in a bare line feed are not taken. No caller was found that sends them.
- Python's requests and Java send a password outside ASCII as Latin-1, and are refused.
- An answer of the validator that starts with `bad-` counts as a fault even if it is unknown. That prefix is how
  Bitcoin Core and bcoin name broken rules.

## Timing

[The manual's figures](figures-0.4.0.md) are of 724922f. Against [those of 0.1.0](figures-0.1.0.md#every-feature-timed), which
are from other machines, three are worse, and none of them was traced: an unseen block from a 5 Mbit/s pool (3.1 s, from 2.7), a pool that
cannot hear (0.9 s, from 0.6), and the first block that was sent ahead (15 to 19 ms, from 9 to 12). `submit` of 3,000 small blocks
looked worse too, but with empty ones by turns on one machine it took 3.3, 3.2 and 3.2 s against the release's 3.5, 3.5 and 3.3.

Three runs of `replay` side by side each broke P1, by up to 0.6 s: a replay wants all cores. Alone it held.
