# A check failed with "0 cells and 0 files are damaged"

**`db verify` said that if a log of the state was gone.** It now says that a file is missing or damaged.

**How it showed.** It was among the leads of independent testers (models), and the test below showed it.

**Cause.** The opening had met the loss, and the message counted only what the later reading found.

**Test.** `a_check_says_so_if_a_log_of_the_state_is_gone` fails without the fix.
