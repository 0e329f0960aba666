# A node that was down kept a long list at its dropped height

**`accounts` moved on to a later height only if every URL said `gone`.** One node's word is now enough, in both clients.

**How it showed.** An independent tester (a model) stopped one of three nodes. `balance --addresses-file` ended with that node's 502, and TypeScript's `accounts` with `timeout`.

**Cause.** [The move](bug-list-outlasted-its-height.md) went by the call's error, which is retryable while any node may yet answer.

**Fix.** A later height is as good as the first, so a liar gains nothing by it. If a part was read at this height, each other node is asked once more. If none was, they get the whole timeout, so a liar cannot end the call.

**Cost.** A false `gone` can make the client read a few blocks.

**Tests.** `a_list_that_outlasts_its_height_is_finished_beside_a_node_that_never_answers`, and its like in TypeScript.
