# A name paid twice, since the lock was not the folder's own

**The lock of a folder of payments now lies inside it, and a command that cannot take it writes nothing there.**

**How it showed.** Independent testers (models) found three ways for two commands to use one folder at once. Both signed the same name, and the one that lost its nonce signed anew, so the payee got 600 for 300.

- Two containers had a copy of the key each, and one volume as the folder.
- With `--signer`, the folder was the only writable volume. The command took no lock at all.
- `--key my.key` and `--signer --record my.key.CHAIN` name one folder, and two locks.

**Cause.** The lock was a file beside the folder, named after the record. Where it could not be made, the command assumed that the folder could not be written either.

**Fix.** A command locks the key's file, the old file beside the folder, and `lock` inside it, always in that order. The old lock is what `d595354a` takes, so the two builds take turns wherever that build did with itself.
If the inner lock can be neither made nor opened, saved payments are still confirmed, and every write fails with the reason.

Locking the folder itself would need no file, but NFS locks only what is open for writing.

Tests: `commands_take_turns_by_any_path_to_one_folder_and_with_those_of_d595354a`, `a_folder_whose_lock_cannot_be_made_confirms_old_payments_and_makes_no_new_one`.
