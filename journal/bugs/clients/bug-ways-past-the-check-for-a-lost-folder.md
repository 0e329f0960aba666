# Three ways led past the check for a lost folder

**With a key's folder of payments missing, a name was still paid again in two ways, and called "never paid" in a third.** Only a next nonce of 0, an earlier release's record or the owner now vouches for a folder, and every answer about a missing name asks.

**Who found it.** An independent tester (a model), by reading [the check](bug-lost-folder-paid-its-names-again.md) soon after it was written.

| How it showed | The cause | The fix |
|---|---|---|
| A job ran its first payroll again from its file, and then paid a name twice | The first payment that the folder saved had nonce 0, though it was only copied in | Only one that is newly signed counts |
| `--name` with `--once` paid twice once the folder and the file were lost | Payments with a file were exempt, also if that was not there | Every `--name` is checked |
| `--name` with `--within` exited with 4, and later with 5, though it was paid | The saved deadline ran out before the check was reached | It is checked before that answer too |

**Cost.** With a new folder, that last answer needs a poll. `--once` without a name stays exempt, so it pays again if both its file and the folder are lost.

**The tests** are `no_file_of_once_stands_in_for_a_lost_folder` and `a_folder_that_may_lack_a_name_never_says_that_its_time_ran_out_unpaid`.
