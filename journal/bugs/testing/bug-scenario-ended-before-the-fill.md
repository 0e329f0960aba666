# A scenario ended before its node could be complete

**`silent-census` ended as soon as its returning validator worked, but the checker asks every node to be complete in the end.** The node had
only the two seconds in which the lab closes a run. The scenario now waits up to 60 s for it, which is a quarter of the usual wait.

**How it showed.** On an overloaded machine, the node jumped and held 99.98% of the state when the run ended 3 s later. That broke
`completes`, a promise that has no limit in time. With the wait, the node was complete within 5 s of its start in six of six runs.

**Who found it.** A run of the short scenarios on `08149a3`.

**The cost.** None. The time to duty, which the scenario is there to show, is measured as before.

**The test.** The scenario itself.
