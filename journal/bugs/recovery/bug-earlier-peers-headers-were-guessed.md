# The headers of a peer on `441817a2` were guessed

**`safe-to-wipe` took such a peer to have every header if it gave the first.** Its headers now count only as far as it has sent them during the wait.

**How it showed.** A review of the code found it. It was not shown on real processes.

**Cause.** That build cannot say which headers it keeps. It fetches them from the top down, so the first suggests all others, but damage can take any of them later.

**Fix.** As with [scarce blocks](../../recovery/positive-evidence.md#the-rule), the node asks for them and compares them with its own. Counting none of them would have shut the gate for the whole of an upgrade.

**Cost.** While fewer than f + 1 other validators are upgraded, a wait downloads all headers from up to that many.

**Test.** `the_headers_of_an_earlier_release_count_only_as_far_as_it_has_sent_them`.

**Later.** Such peers [now count for no wipe](bug-earlier-peers-counted-by-their-word.md), so this code and its test are gone.
