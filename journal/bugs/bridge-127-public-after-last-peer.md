# bridge-127: a transaction was public after the node's last peer had left

**Fixed.** **Found by** a model tester.

**How it showed.** One that was announced 3 s after that was public at the relay.

**Cause.** The node's list of peers was kept for 10 s.

**Fix.** Only an answer to a question that was put after the announcement counts.

**Cost.** An announced transaction waits up to 0.5 s and the nodes' answers, and a busy node gets two `getpeerinfo` a second.

**Test.** `AheadSender.NoAnswerFromBeforeAnAnnouncementMakesItPublic`.
