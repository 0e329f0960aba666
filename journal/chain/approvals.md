# What a governor's approval binds to

- **Decision.** A change of the validator set names the digest of the set that it applies to. The *governors*, who must
  approve each change, sign that digest together with the change's serial number.
- **Main figure.** It costs 32 bytes for each change. Before, an approval that was meant to follow one change also
  applied after any other change with the same number.
- **Status.** Current. The digest [now covers the governors too](replacing-keys.md).

## How the defect came about

The serial number was designed to prevent replay, so that a change applies only once. It says how many changes came
before, but not which ones. Suppose that the governors approve "add A" as change 0 and "remove B" as change 1, and that
"add C" becomes change 0 instead. Anyone who has seen the second approval could still have B removed, although its
replacement never came. Approvals do not expire.

The tests changed the action, the number and the chain under an approval, one at a time, but always along one history.
The new test forks a chain in two. At `487d791` the approval from one side passes on the other.

## Options, only reasoned

| What else the governors could sign | Assessment |
|---|---|
| The set's digest, which headers name | It covers the set's first epoch, which nobody knows until the earlier change is final. It also leaves out the changes accepted in the current epoch |
| The hash of the previous change | It binds the whole history. But every set would have to carry that hash, so checkpoints, set digests and both other implementations would change |
| **The digest of the members after all earlier changes** | Anyone can compute it from a checkpoint or `/v1/validators`, and a governor can compare it with `validator list`. Sets stay as they are |

Two histories of equal length that end in the same validators, with the same keys and addresses, accept the same
approvals. The change then does exactly what was approved, so nothing is lost.

## Consequences

A number alone no longer describes a change, so the option `--serial` is gone. `--offline` takes the validators from a
checkpoint or from genesis, and `--after` names the changes that must come first. The independent checker recomputes the
digest for every change. The TypeScript client checks neither the digest nor the approvals, because the quorum that
certified the change has checked both.
