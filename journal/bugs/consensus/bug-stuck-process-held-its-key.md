# A process that could not sign kept its twin from signing

**A process kept the rank of its last vote for ever.** After 8 s without being able to sign, it now claims no more than one that stands aside.

**How it showed.** An independent tester (a model) saw neither of two processes sign (F2). We repeated it with a primary whose mesh connections all fail, while its state port works.

**Cause.** Twins compare notes by the state port, and a note said only what its sender had once done.

**Fix.** A stuck process goes on trying, but its notes say `aside`, which `441817a2` understands too. It gives way as soon as a twin starts. If that one cannot sign within 20 s either, they take turns.
Simply standing aside after a while was rejected: a promotion looks for a twin only for a moment, and would mostly have missed it.

**The first fix worked only if the stuck process had the higher random name.** Otherwise it gave way to its idle twin, and was back 50 ms later, before a note had told of that.
A second independent tester (a model) saw halts of over 75 s. It now stays aside for 3 s.

**It also took every halt for its own fault.** A third tester saw a healthy primary hand its key to a twin that nobody could call, after which all nodes refused queries.
So a process that is on the mesh is not stuck while the chain is halted. `a_halt_does_not_make_a_healthy_primary_give_its_key_away` covers that.

**That left** a process whose own missing vote [had halted the chain](bug-cause-of-a-halt-held-its-key.md).

**Test.** `a_process_that_has_lost_the_mesh_gives_way_to_its_twin` waited in vain without the fix.
