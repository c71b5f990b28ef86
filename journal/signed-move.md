# A signed move when every prefix is taken

With all relays' prefixes hijacked, a signed move reached no client in 75 s, since clients only ask. The relays can still send to them.

| Way | Verdict |
|---|---|
| Give the file to one volunteer | It works in 6 s, but only where volunteers serve, and somebody must know one. |
| Push to the fronts' subscribers | They are forgotten 30 s into the hijack, and signers need longer. |
| Push to the clients in the roster's census | The same after 84 s. And a move restarts the process that has the table. |
| An address that the roster commits to by hash, and that a relay reveals | It needs no signer, but needs the same push. Not built. |
| **A table of where each client last asked, kept for a day and on disk** | Chosen: `roster_push.h`. |

The table has tickets' public parts and no secrets, which the relay derives again. It is the first file of a relay's with clients' whole addresses.

A push must come from the address that the client polls, or a NAT drops it. The slow path knows sockets only by number, and a move renumbers them. So passes use the old number and the one that the roster
implies, by turns. `Cases.signed_move_ends_hijack` has a firewall for that.

A client that restarted during the hijack had a new port, and never got the move: a model tester saw two of two stay `stale`. Its state now keeps the port (`ports_file.h`).

## Not done

[neighbour-1605](bugs/neighbour-1605-revoked-relay-is-the-only-way.md) stays open. Those clients' tickets are of a key that the relay has given up, so it cannot seal for them, and they would need a new admission by a carrier.
