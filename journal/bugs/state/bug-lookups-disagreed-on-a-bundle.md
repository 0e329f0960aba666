# Lookups disagreed on a bundle

**In a bundled fragment, `get` called a key missing, `get_many` found it, and `holes` named nothing to fetch.** All three now answer as they do without bundles.

**Who found it.** A review of the code. The node only imports bundles, so only other users of `kestrel-trie` could have met it.

**The cause.** A bundle has its leaves and no branches. `get` followed the branches and took it for a stub, while `get_many` searched the leaves first.

**The fix.** A lookup that ends at a bundle searches its leaves.

**The test** is `bundles_hide_branches_and_change_nothing_else`. It used to allow `Missing`. It now compares all three, also for absent keys, and failed with two keys.
