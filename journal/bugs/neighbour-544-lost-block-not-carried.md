# neighbour-544: a block that the relays had lost could not be sent again over a one-way path

- **Found by:** `tessera-sim --pools`, seeds 1300002508 and 1300011322, at 367ff618.
- **How it showed:** The only relay with the block lost its disk. The others asked the submitter again and again, and got only the short last piece.
- **Cause:** A carrier took uploads only after the offer of a block whose header it did not know. It knew this one from the lost relay.
- **Fix:** The offer of a block with more work than any relay in reach has counts too. Its uploads are rationed as before.
- **Second fix:** So does that of a side block within the fork window. Whoever knows such a header can use its own network's share of that ration.
- **Test:** `OneWayAndLost.ABlockWhoseOnlyRelayHasGoneIsCarriedAgain`. Each of its two forms failed before its fix.
