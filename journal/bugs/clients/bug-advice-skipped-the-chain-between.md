# After two refoundings, a statement's advice skipped the chain between

**The error now names every chain since the last statement, each with its last block.**

**How it showed.** An independent tester (a model) founded a chain anew twice between two runs of `statement --anchors`. The command refused, as it should, and named only the first chain. A job that followed it never got the middle chain's rows.

**Cause.** The advice looked up the bookmark's own chain among the ancestors, and no later one.

Test: `every_chain_since_the_last_statement_is_named`.
