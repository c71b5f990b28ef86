# hidden-5354: one router with two addresses was refused as two

- **Found by:** a model tester.
- **How it showed:** With both addresses on one interface and the manual's two commands, the bridge did not start.
- **Cause:** Routers were told apart by their IP addresses.
- **Fix:** They are told apart by their link-layer addresses. If the kernel lacks one, an empty datagram to the router makes it ask. A router that does not answer in 1 s counts as another.
- **Test:** `Cases.one_router_is_taken_for_two`. `Cases.hidden_address_keeps_to_its_line --routers` had the same single router, and called it two. Its second router has an interface of its own.
