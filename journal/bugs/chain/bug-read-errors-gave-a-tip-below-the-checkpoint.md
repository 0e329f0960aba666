# Read errors at a start gave a tip below the checkpoint

**Once its disk worked again, a node took its newest block for the tip, although only a retired set had signed it.** It now waits for the chain, as after a start without errors.

**How it showed.** A review of the code suspected it. In the test below, the tip became block 2, with the checkpoint's set beginning well above.

**Cause.** The second reading repeated a part of the start, and left out its comparison with the checkpoint.

**Fix.** It makes that comparison. It also tells the other members what it has found, or a chain that stands at the checkpoint's handover would need a restart.

**Test.** `read_errors_at_a_start_make_no_block_below_the_checkpoint_the_tip` fails without the fix.
