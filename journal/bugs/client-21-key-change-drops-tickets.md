# client-21: with a signed roster, a key change makes newcomers of most clients

**Found by** a model tester: 14 and 16 of 16 admitted clients joined again, and so lost their seniority.

**Cause.** The edition that drops the old key reached clients before the relay had renewed their tickets. A client cannot tell
that from a stolen key's removal, and threw the ticket away.

**Fix.** It still trusts nothing under that key, but shows the ticket in its next join, with a keyed hash over the join's
one-time key. A relay that still holds the old key issues the new ticket with the old id and age, as a renewal does. So one
old ticket gives only one new one. Polling on with the old ticket was rejected: a thief could forge the renewal.

**Cost.** The ticket lies in the join's padding, so older relays treat it as a plain join. The contact still begins anew, so
a client can be `stale` for a moment if all relays are promoted in one edition.

**Tests.** `Cases.signed_key_change_drops_tickets`, `Admission.AJoinKeepsTheAgeOfAGenuineTicketFromAFormerKeyOnly`.
