# A private validator never met a wholly new set

On a private chain, one validator was down while the three others moved to new machines. All three called it when it came back, and it refused them for ever.

**Who found it.** An independent tester (a model), in 3 of 3 runs.

**The cause.** It admitted only the keys that it knew, so it never learnt the callers' addresses. Nor would it have asked an address that only a stranger had given it.

**The fix.** While most of its validators fail to answer, a private node notes the address in a greeting that it refuses, and asks such addresses for what is public anyway: peers and handovers. The handovers name the new keys. It still tells and answers a stranger nothing else.

**The test** is `a_private_node_that_reaches_none_of_its_validators_asks_its_callers_what_is_public`.
