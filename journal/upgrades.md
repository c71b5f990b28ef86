# Growing the datagrams after a release

## The problem

After a first packaged build, which came before release 0.1.0, offers, requests, subscriptions and notices each gained a field, and the version byte stayed 1.
Every test ran one build against itself, so none noticed. A review ran the old build against the new one on
loopback: no block crossed in either direction. Polls still worked, so both sides looked healthy, and
a minority of relays in a mixed mesh advertised and stayed at height 0.

## Options

| Option | Result |
|---|---|
| Tell operators to upgrade everything at once | My first plan. Eight relays and 14,000 nodes cannot, and the failure is silent. |
| Raise the version | Not built. Signatures cover it, so the announcements that clients have stored as witnesses would stop verifying. |
| Optional last fields, sent only to a client that has shown that it knows them | Built, in about 30 lines (b2ec098). |

With the last, real old clients and a mixed mesh work, also through a rolling upgrade with SIGKILL.
`OlderRelease.*` and a test of the released bytes keep it so.

## What it does not give

A new client cannot submit to an old relay and gets no pushes from it, since it must state a new field to show
that it knows them. So relays are upgraded first. A snapshot written by the old build was not tried.

## Since then

That build was withdrawn, and the optional
fields went with it. Release 0.1.0 (81be4b9) sends an offer in one layout from clients and another between relays, and a
request in one layout to clients and another to relays, so each is now a struct of its own. A test holds their
bytes. New things get new message types, which need no code for those who lack them.
