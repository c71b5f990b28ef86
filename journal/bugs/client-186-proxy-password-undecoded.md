# client-186: a proxy's percent-encoded password was sent as it stood

**Found by** a model tester.

**Cause.** The URL was only split.

**Fix.** The user and the password are decoded.

**Cost.** In a password, a `%` before two hexadecimal digits must now be written `%25`.

**Test.** `Socks5.AUserAndAPasswordArePercentDecoded`.
