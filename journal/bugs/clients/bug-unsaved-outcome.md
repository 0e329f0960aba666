# An outcome that could not be written was forgotten

**`send --once` ignored a failure to write the outcome into its file.** It now warns, and the record keeps the proof until the file can be told.

**How it showed.** An independent tester (a model) filled the file's disk while the payment was in flight (M12). The command succeeded. Once the block was dropped, it said `may or may not be paid` for good.

**Cause.** The code held that a later run would prove the same again, and never read outcomes from the record.

**Cost.** None unless that write fails.

**Test.** `an_outcome_that_its_file_could_not_take_outlasts_the_block_and_later_payments` failed without the fix.
