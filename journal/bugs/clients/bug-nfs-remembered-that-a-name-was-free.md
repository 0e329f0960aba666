# On NFS, a retry paid a name again

**The payer opens a file's folder before each lookup in it, which makes NFS forget what it has cached.** That is one more `open` for each file that is read.

**How it showed.** An independent tester (a model) ran one `--name` on two machines that share a folder, on a model of NFS's cache of names. B lacked funds, A paid, and B's retry paid again. No real NFS was used, by the tester or for the fix.

**Cause.** By default an NFS client remembers for 30 to 60 s that a name did not exist, and a lock on another file does not end that. The command took `NotFound` for "never paid", and saved over A's file.

**Fix.** `files::refresh_name` opens the folder, and its parents if that is missed too. Every read and every test for existence in the payer goes through it, so it also covers the lists, the last payment, deadlines, and files of `--once`.
It runs before the lookup and not only after a miss, since the cache can also name a file that another machine has since replaced.

Making a name's first file by a link that cannot overwrite was the other option. It covers only that file, and needs hard links, which some file systems on FUSE lack.

Test: `a_machine_that_has_cached_a_names_absence_does_not_pay_it_again`.
