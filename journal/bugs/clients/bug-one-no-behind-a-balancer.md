# One node's refusal ended `transfer` and a list of accounts

**Only requests for blocks were repeated in case another node is behind the URL.** Now `POST /v1/accounts` is too, and so is the lookup of `kestrel transfer`.

**How it showed.** Two independent testers (models) put a node that had just joined behind a round robin. `transfer` of a paid payment failed 12 times of 30 (M8), and TypeScript's `accounts` threw `gone` (I9).

**Cost.** A true refusal takes up to 32 requests.

**Test.** `a_transfer_is_found_though_one_node_behind_the_url_does_not_know_it`. The testers' cases cover the accounts.
