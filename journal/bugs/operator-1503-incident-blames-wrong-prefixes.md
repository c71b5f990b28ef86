# operator-1503: an incident named only the clients' prefixes

- **Found by:** A model tester, among BIRD routers in namespaces.
- **How it showed:** With every relay's prefix hijacked, `incidents` listed the clients' prefixes, whose routes were sound. The manual said to check those.
- **Cause:** An incident said who was lost, and that was taken for why. A relay had no fact that tells the two directions apart.
- **Fix:** A client that no relay answers puts a `Call` on one poll to each address every 7 to 16 s. It needs no pass, and costs no datagram. Where it arrives, the way back is lost. A one-way path shows the opposite. All else is `unknown`, and lists the relays' prefixes as suspects. `overview/blame.h` has the votes that keep one liar from moving this.
- **Rejected:** To have clients report which addresses answer them. A client that none answers cannot report, and would not know which direction is lost. And to note unproven polls in the fast path, whose source anyone with a ticket can forge.
- **Limit:** A hijack of all the relays' prefixes looks like an outage of the clients' networks, unless some client has a neighbour that still reaches a relay. A hijacker who passes the calls on can make the clients' prefixes look lost.
- **Test:** `Cases.incident_blames_wrong_prefixes` with its variants, and `Blaming.*`.
