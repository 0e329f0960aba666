# Founders with another limit or protocol were never told

**Genesis files that differed only in `block_limit` or `protocol` had one chain id, and nothing said why their validators did not meet.** Each node now logs
the difference, and one that differs from a quorum ends with it.

**Who found it.** A review of the code asked what would happen.

**How it showed,** with four real validators on `c8a741eb`. With two limits, two against two, no block came, and the log said only that 4 of 4 were not signing.
One validator without `protocol` followed the chain under protocol 1, called itself on duty, and had no peer on the mesh. By reading, it would charge other fees than the chain.

**The cause.** Both settings are in the mesh's namespace, where a difference looks like any bad handshake. The state port compares only the chain id, which leaves them out.

**The fix** is the service `founding`. A node asks its connected peers after 1 s, and ever more rarely down to once a minute. If any differs, it asks all validators, who sign their answers.
To put the settings into the chain id would change the id of chains that exist. To end a node on the word of f + 1 would let f liars and one mistaken founder end all the others.

**The cost.** One short call a minute to each connected peer. Nodes on `441817a2` do not answer.

**The test** is `a_founder_with_another_limit_or_protocol_is_named_and_ends_once_a_quorum_differs`.
