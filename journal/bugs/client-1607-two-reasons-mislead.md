# client-1607: two reasons for `stale` name the wrong cause

- **State:** Open.
- **Found by:** a model tester.
- **How it shows:** A client whose roster lacks the network's `difficulty` key says `block_overdue`. One that reaches a lagging relay only through a server says `no_answer`. In both cases `stale` itself is right.
- **Fixes weighed:** None.
- **Test:** None yet.
