# A deposed home forgot that with its data

The old primary of a failover ran on as a standby without the flag, as the runbook allows. After a new disk or a new chain it competed for the key, and could depose the true primary.

**Who found it.** An independent tester (a model).

**The cause.** Being deposed was only a name among the marks in `data/consensus`, which both procedures set aside.

**The fix.** The home also notes it in `trust/deposed-KEY`, which acts as `--standby`. A promotion removes it, and so does `db refound` with a backup, by which the operator makes that home a founder. `d595354a` ignores the file.

**The test** is `a_deposed_home_stays_a_standby_with_a_new_disk_until_it_is_promoted`.
