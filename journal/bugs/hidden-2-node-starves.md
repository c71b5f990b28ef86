# hidden-2: a pool's node got no block for a whole hijack

**Found by** model testers.

**How it showed.** A bridge's node asked for an old block in the seconds between the cut of the public
address and `route: hidden`, or just after a restart. It stayed on its old tip for as long as the hijack
lasted, while the bridge said `fresh`.

**Cause.** So as not to link the two addresses, nothing was fetched at the hidden one while a request of the
public one was unanswered, and only the dead address could answer it.

**Fix.** `client::Errands` keeps all that the user has asked for, and gives it to the first client that works,
again whenever that changes. A client with no way is given nothing, so after a start in a hijack the public
address shows no request. It also counts a client as failed if its blocks are overdue and none has come for
7 s, and has the new one read older headers if it lacks the block's.

**Wrong guess.** At first a client with any way counted as working. A model tester gave the public address one
neighbour, which had new blocks but not old ones. So the 7 s hold for a client with only neighbours too
(`Cases.hidden_idle_while_neighbour_lacks_blocks`).

**Cost.** A request that left the public address just as it was cut is repeated from the hidden one, after a
secret delay of up to 2 s. Someone who reads both may take them for one pool's. The other choice is a
pool that mines on an old tip.

**Tests.** `Cases.hidden_node_starves`, `Cases.hidden_node_starved_after_restart`.
