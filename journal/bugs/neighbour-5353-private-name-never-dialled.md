# neighbour-5353: a pool never dialled a name with only a private IPv6 address

- **Found by:** a model tester.
- **How it showed:** It stayed `stale`, and said that the server had no address of its family.
- **Cause:** Since [neighbour-5303](neighbour-5303-named-server-sees-both-families.md) a family was tried for a name only if it had a default route.
- **Fix:** The default routes only say which family comes first. When a named server has failed in that, the other is tried.
- **Cost:** On a host with one family, a named server that is down is also tried in the other, which fails at once.
- **Test:** `Cases.named_ipv6_server_is_never_dialled`.
