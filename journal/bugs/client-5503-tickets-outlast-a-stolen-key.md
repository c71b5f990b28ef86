# client-5503: a stolen key's thief kept a node `fresh` after the key was changed

- **Found by:** a model tester, in three forms.
- **How it showed:** A front or a relay's key was stolen, and the key was changed by the manual. The thief, on a node's path, then answered its polls with "nothing is new". The node was still `fresh` 20 s after a block that it lacked.

| The thief | Cause |
|---|---|
| Reads the renewal | The new ticket's secret came hidden only under the old session. |
| Asks for the renewal himself | A renewed ticket kept its id, and a secret follows from the id. So whoever could show a former ticket got the secret of its heir. |
| Plants a ticket before the change | A `Welcome` in the old session could name the next key, and the client took it for that key's. |

- **Fix:** A ticket of a key comes only from a join with that key. A `Welcome` in a session only makes the client join again. The new ticket has the id of its own join, and inherits just the age. A front lets each former ticket have four heirs, or one old ticket could give its age to a crowd.
- **Not chosen:** To keep the id, for the sake of vouchers. A relay has no state for a client, and the envelope has no spare bit, so the same id means the same secret.
- **Cost:**
  - A key change takes a join from each node, where it took one datagram.
  - A join cannot be carried. So a node whose only way is a one-way path loses a relay whose key changes meanwhile, as it did one whose key is revoked (neighbour-1605).
  - The census of rosters counts a renewed node twice until its former entry lapses.
  - Clients of 0.6.0 still take the ticket that comes in the old session, and stay exposed until they are upgraded.
- **Wrong at first:** A ticket had one heir. A roster that comes during the join drops it, and the next join was a second heir. A model tester saw 4 of 60 nodes lose their age so. To keep the join did not help, since the whole contact is made anew (`Cases.key_change_costs_nodes_their_age`).
- **Left (read):** A stored ticket names its key by 16 bits. A thief with a quorum of the signers' keys could list a key of his own that begins like the true one.
- **Tests:** `Cases.stolen_front_outlasts_key_change`, also with `ASKS=1`, `Cases.stolen_key_plants_ticket_of_next_key`, and two of `Admission.*`. Those two asked for the same id, and now ask for another.
