# Two slips in the settings put secrets into the log

**An `upstream` without its brackets showed its password at each restart, and so did an S3 secret that stood under `credentials` in place of a file's name.**

**Who found it.** An independent tester (a model).

**The cause.** The parser quotes a value of the wrong kind, and an error about a file quotes its name.

**The fix.** For any setting, the error gives the line and what was expected, and not the value. `credentials` is quoted only once a file of that name has been read.

**The test** is `a_secret_in_the_wrong_place_of_the_settings_is_not_logged` in `crates/cli/tests/cli/homes.rs`.
