# Builds before `728ee5cb` are refused by name

**Nodes and commands no longer work beside `441817a2` or `385e602`, and say so. The data of both still opens.** That deleted 380 lines of code and tests for 140, and ended the faults that came from guessing what such a peer does.

## The problem

`441817a2` has the same version and protocols as its successors, so each later safeguard needed a second path for peers that lack it. Each of those paths was weaker than the first, and an independent review (a model) listed what they cost.

| Kept for that build | What it allowed |
|---|---|
| [Passes without a date](../bugs/network/bug-a-copied-pass-counted-for-ever.md), and a call to find out which kind a peer takes | A copied pass counted for as long as its validator ran that build |
| [A guess at what such a peer keeps](../bugs/recovery/bug-earlier-peers-counted-by-their-word.md), from three other services | Copies in the status that no gate would count |
| `kestrel wait` judged for a node that has no `/v1/leave` | Two such nodes passed together unless one command named both. None could [rehearse](../bugs/operating/bug-margin-counts-a-liar.md) |
| [Files of a change without a notice](../bugs/operating/bug-change-without-a-notice.md) | A newcomer that nobody could reach halted the chain |

## How each is recognized

| Where | Sign | Outcome |
|---|---|---|
| The state port | The reply has no `kestrel-instance` | The call fails, and the log names both builds, once in ten minutes. The census gives the same reason for that validator |
| The API | A node that has started names no `mesh_key` | `status`, `wait` and each command that first connects to a node fail with that reason |
| The file of a change | It has no notice | `submit` asks for one governor's signature anew. `--force` sends it, as it skips all checks |

| Option | Why not. None was built |
|---|---|
| Raise the protocol | `728ee5cb` would be shut out too |
| Refuse such a node's own calls | They are like those of `728ee5cb`, but for a pass that `728ee5cb` too shows once at an address where `441817a2` has answered. It is served as a stranger |
| Refuse it on the mesh | Its votes are valid, and nothing there tells the builds apart. The margin leaves it out, since it cannot be polled |

**Cost.** A chain on `441817a2` upgrades one node at a time only by way of `728ee5cb`. Otherwise it stops all nodes once.

**What stays,** since it reads stored data or `728ee5cb` expects it: the readers of old votes, states and payers' files, protocol 1, the offers of bundles, and the second list in the reply of `held`.

**Tests.** `a_server_that_answers_as_441817a2_does_is_refused_and_so_is_its_pass` and `commands_refuse_a_node_that_like_441817a2_names_no_key` use stand-ins.
