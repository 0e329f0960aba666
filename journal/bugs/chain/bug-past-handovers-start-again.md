# A slow fetch of the past handovers started again from nothing

**A node that starts from a checkpoint threw away the earlier handovers that it had verified, every 30 s and whenever a
call failed.** On an old chain or a slow link it might never get them all. It now keeps what each peer has given.

**How it showed.** A review of the backfill suspected it. In the test below, one failed call made the node ask from genesis
again. Until it has those handovers, a node refuses them to its clients, and fetches no old block.

**The cause.** The fetch kept its progress in local variables, and was one branch of the backfill's wait. While the state
was incomplete, that wait ended after 30 s at the latest, and cancelled the fetch.

**The fix.** The fetch is a task of its own (`chain/history/past_sets.rs`), which nothing cancels, and it asks each peer on
from where that peer's last reply ended. Progress is not shared between peers. Retired keys can sign handovers that lead
away from the checkpoint, and a forger who is asked first would then spoil every attempt.

**The cost.** Until the fetch ends, the node holds one list of handovers for each peer that has given some. It tries its
peers once a second, also while it is complete. A restart still begins at genesis.

**The test.** `a_fetch_of_the_handovers_from_before_a_checkpoint_goes_on_where_it_was_cut_off` in `crates/chain`.
