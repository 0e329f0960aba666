# No test could be marked as expected to fail

- **Decision.** An open bug has a test that runs with all others, must fail in one named way, and fails the run if it
  passes.
- **Main figure.** At `59d6e77` no test was so marked, and a failing scenario could only be left out.
- **Status.** Fixed.

## How it showed

The audit of `59d6e77` had reproductions of open bugs, and no way to keep one in the tests without failing them all.
`#[ignore]` does not serve, since such a test is never run.

## The fix

| For | Use |
|---|---|
| A Rust test | `#[should_panic(expected = "…")]`, with words that only the one assertion has. A hang needs a timeout of its own |
| A test of the checker | `xfail`, which is now strict |
| A fault scenario | A line in `KNOWN_BUGS` of [the runner](../../../checker/faults/__main__.py), with one promise and some words of its complaint |

A listed scenario fails if it breaks another promise, or none.

An independent review found that only the first complaint was compared with the words. So a second failure of the same
promise could hide behind the known one. Now every complaint must have them. The review also added a test that each
listed scenario exists, and that no planted bug relies on one.

## The cost

For a listed scenario, only the checker's verdict counts, and not the lab's own limits.

## The tests

`test_only_the_named_failure_counts_as_the_known_bug` and
`test_each_known_bug_has_a_scenario_on_which_no_planted_bug_relies`.
