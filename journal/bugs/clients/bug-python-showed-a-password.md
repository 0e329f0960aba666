# The Python client showed a password that had `€`

**With a login in a node's URL, a password outside Latin-1 went into an error's text, and one with `ä` was refused by the proxy.** TypeScript and the command logged in with both.

**Who found it.** An independent tester (a model), behind a real nginx.

**The cause.** The login stayed in the URL, so aiohttp encoded it, as Latin-1. Its `UnicodeEncodeError` holds the whole login, and the client took that for a node's malformed answer, which it quotes.

**The fix.** The client takes the login out of the URL when it is made, and sends the header itself, in UTF-8. No library sees a URL with a secret.

**The test** is `test_a_login_is_sent_in_utf_8_and_is_not_shown` in `clients/python/tests/test_login.py`.
