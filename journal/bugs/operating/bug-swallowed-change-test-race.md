# The test of a swallowed change failed when a node was held up

- **Decision.** Tests wait while a node refuses `/v1/validators`, and this test passes `--force`.
- **Main figure.** With nodes stopped at random for up to 6 s, it failed in 2 runs of 121. It now passed all of 236.
- **Status.** Fixed. The node and the command were right.

**How it showed.** A developer saw `a_node_that_swallows_a_change_cannot_pass_it_off_as_final` fail once on a loaded
machine, and its output was not kept. About 80 runs on starved cores all passed. Stopping random nodes for up to 6 s
gave two different failures, and we cannot know which of them the first one was.

**Causes.**

- A node that is out of touch for a moment refuses `/v1/validators` with 503, and the test took that refusal for an
  answer. Two other places in `crates/cli/tests` did the same.
- Before it sends a change, the command asks the validators whether they would sign, and warns of any that does not
  answer in 5 s. The test demands exactly one line of error, and the warning was a second.

**Fix.** `Shell::validators` waits for an answer. The test skips the survey with `--force`, since it is about what
happens after the change is sent. It asserts all that it did before, and `live.rs` still removes a validator without
that flag.

**Cost.** None.

**Who found it.** A developer who ran the tests on a loaded machine.
