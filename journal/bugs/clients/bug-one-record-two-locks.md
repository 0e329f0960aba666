# Commands with one record and two copies of a key did not take turns

**The record was locked only for a key that came through a pipe.** Now the key file and the record are both locked, in that order.

**How it showed.** An independent tester (a model) gave each command the key in a temporary file, and all one `--record` (M13). The second said that the first "did not finish",
while that was running, and both reported its payment.

**Cost.** An empty file, `RECORD.lock`, beside each record.

**Test.** `copies_of_a_key_with_one_record_take_turns` failed without the fix.
