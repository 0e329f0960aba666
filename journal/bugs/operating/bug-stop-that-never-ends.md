# A stop could hang for good

**It [waited for a hung sync](../chain/bug-stop-after-a-hung-sync.md) without limit.** After 28 s the node now says so, and exits with 1.

**How it showed.** A review of the journal held that cost against the promise that no node hangs.

**Cause.** Only the unit's SIGKILL bounded a stop.

**Fix.** A task of its own takes the signal and counts the time, so a start that hangs is covered too. Exiting with 0 would claim that all was saved.

**Cost.** A sound stop that needs over 28 s now ends like a crash, as it did under the unit after 30 s. A node that stops for an error of its own still waits until it is signalled.

**Test.** `a_stop_gives_up_on_a_sync_that_hangs_for_good` fails without the fix.
