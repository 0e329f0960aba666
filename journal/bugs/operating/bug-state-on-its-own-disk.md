# A founder could not have its state on a disk of its own

**If `data/state` was a link or a mount point, `init --accounts-file` failed after loading all accounts.**
It now builds the state on that disk, and moves the files and not their folder.

**How it showed.** An independent tester (a model) tried the layouts that the runbook allows. The `cp -rHT` of "Bring back a lost state" failed on a link too.

**Cause.** Both put a folder in the place of `data/state`.

**Fix.** Both fill the folder that is there, and `init` refuses one that has a state. `config.toml` is still written last, so no node starts on half of the files.

**Test.** `a_founder_has_a_home_only_once_its_accounts_are_on_the_disk`.
