# operator-8: two signers had a quorum of one, and the presets' work is cheap

**Found by** a model tester, reading the manual.

## The quorum

**How it showed.** After two `roster add-signer`, either key signed a roster alone.

**Cause.** The default was chosen so that a lost key stops nothing. But a lost key and a stolen one both
end in starting again, and only the thief controls the clients meanwhile.

**Fix.** The default is a majority of any number. A roster that was signed before has its `quorum` written
in it, and keeps it.

**Test.** `SignedRoster.TheDefaultQuorumIsAMajority`.

## The presets' work

Whoever has a relay's key and can mine a block can make an invalid block a client's tip, and at a preset's
first difficulty one core can mine one. No change of this program ends that:

- A client checks no transactions, so it takes a relay's word for them. Asking for two relays' word would
  end the promise that one reachable relay is enough, which is what a hijack leaves to many clients.
- The difficulty is the ledger's rule. A higher start would be another chain, which no stored block of a
  released preset belongs to. On `tessera` it rises to the miners' real power by retargeting, and a network
  can set its own genesis and limit in `[chain]`.

It stays a condition of P5.
