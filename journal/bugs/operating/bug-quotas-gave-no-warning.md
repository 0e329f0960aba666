# Quotas gave no warning

**Under a quota of its user or group, a node ran out of room with no warning, and its downloads were not rationed.** It now counts the quota as its disk if that leaves less.

**How it showed.** A review of the journal held it against P35.

**Cause.** `statvfs` shows only the quota of a project.

**Fix.** The node asks `quotactl` too (`node/monitor/quota.rs`). Reserving room as a probe was rejected, since that could make a vote's write fail.

**Cost.** One small file is read at each look. A quota that only a file server knows still gives no warning.

**Test.** `a_node_warns_before_its_quota_is_used_up` fails without the fix. A library stands in for the kernel there, and no real quota was tried.
