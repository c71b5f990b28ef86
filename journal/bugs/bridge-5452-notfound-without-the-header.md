# bridge-5452: `notfound` while the only relay with older headers was down

- **Found by:** a model tester.
- **How it showed:** Two relays began at a snapshot, and the full one was stopped. A node that asked for block 101 got `notfound` after 8 s.
- **Cause:** The bridge judged by a timer of its own, and by the relays that answered, whether older headers might still come.
- **Fix:** It asks the client, as the API does, and says `notfound` only once every relay has denied older headers. The timer is gone.
- **Cost:** Until then a node that asks for a block of no known chain is hung up on after 60 s.
- **Test:** `Cases.notfound_while_headers_keeper_reboots`.
