# One unreadable object ended an archive

**If a server answered one object with an error, nobody wrote it again, the archive counted as down for good, and no node deleted anything more.** A failure now belongs to its object.

**How it showed.** An independent tester (a model) flipped one bit on the disk of MinIO, which keeps checksums and so never gives wrong bytes. It showed in 2 runs of 2.

**Cause.** The failed read ended the round before any write, and each round began with that object again. Deletion left out an archive whose last round had failed.

**Fix.** After a failed read the node asks for its mark. If the archive answers, and a second read fails too, the object is written again from verified blocks. One that cannot be written waits until all others have had their turn, and keeps only its own file from being deleted. That also ends a jam that the tester had read: 1,024 objects that made no progress kept all later ones out.

**Cost.** What cannot be read cannot be put aside first.

**Tests.** `an_object_that_cannot_be_read_is_written_again_and_holds_up_no_other`.
