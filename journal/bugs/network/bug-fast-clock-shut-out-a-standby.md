# A primary with a fast clock shut its standby out of the mesh

**A node remembered [1,024 greetings](bug-a-greeting-could-be-replayed.md) of each key, and refused any older one.** It now remembers each for as long as it holds.

**How it showed.** An independent tester (a model) restarted a primary 1,300 times, with its clock 50 minutes fast. Its standby could then not be promoted, since all its greetings seemed old.

**Fix.** There is room for nine greetings a second over two hours, and those that no longer hold are dropped. Admitting forgotten ones would have let a copy count twice.
Passes need no such room, since one holds for only a minute either way.

**Cost.** A faulty validator can have a node keep 65,536 numbers.

**Test.** `a_process_with_a_fast_clock_that_calls_all_day_does_not_shut_out_its_twin` fails without the fix. In the tester's case the promotion now takes 6 s.
