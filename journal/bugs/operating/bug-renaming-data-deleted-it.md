# The recipes that renamed `data/` could delete the live data

**With a mount point or a link in `data/`, "Replace a disk" and "Restore a backup" ended by deleting the files that the node used.**
They now use `kestrel db set-aside` and `put-back`, which rename no folder that may be a disk.

**How it showed.** A review of the code predicted it. We put `data/state` and `data/chain` on bind mounts, and followed the recipe for a restore. Where the unit would mount
them again, we did so by hand; systemd itself was not tried. After `rm -r data.old`, `db verify` found no state.

**Cause.** Mounts move with a renamed parent, so one volume was then under both names. A link is renamed without its target, which moved the node to the root disk.

**Fix.** [The node's own contents](bug-set-aside-took-a-backup.md) of each folder go into its own subfolder `aside-NAME`.

| Option | Verdict |
|---|---|
| A loop of `mv` in the runbook | Not built. If it is cut short, a validator starts with some of its votes |
| Refuse such layouts, or warn | Not built. The runbook and the manifest for Kubernetes use them |
| Two commands, under a mark on which no node starts | Chosen. One that was killed is run again. `put-back` also declares the data restored, which an operator could forget |

**Cost.** The old data is now inside `data/`, so removing that removes it too. The empty folders make the next start log "copied or restored", as any empty mount point does.

**Tests.** `the_recipes_leave_a_node_on_its_disks` runs the three recipes as printed over links, and fails with the old one.
`data_that_is_set_aside_is_never_mixed_with_other_data_nor_used_in_part` covers the refusals. Mount points were tried only by hand.
