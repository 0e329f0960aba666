# Prometheus alert rules. They assume a job named `kestrel` that scrapes each node's API or operators' port,
# as in prometheus.yml. Test them with `promtool test rules deploy/alerts.test.yml`.
groups:
  - name: kestrel
    rules:
      # What concerns a whole chain is judged for each chain and job apart, so that a test chain silences nothing.
      - record: node:chain
        expr: group by (job, instance, chain) (kestrel_build_info)
      - record: chain:halted
        expr: time() - max by (job, chain) (kestrel_last_block_timestamp_seconds * on (job, instance) group_left (chain) node:chain) > 60
      - record: node:halted
        expr: node:chain and on (job, chain) chain:halted

      - alert: KestrelNodeDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The node does not answer. Look at its process and its log."}

      - alert: KestrelChainHalted
        expr: chain:halted
        labels: {severity: page}
        annotations: {summary: "No node has seen a new block for a minute. Over a third of the validators are down, or these nodes are cut off."}

      - alert: KestrelValidatorNotVoting
        # On a halted chain nobody votes, and one page is enough. A first vote waits only while
        # KestrelFewCompleteValidators pages.
        expr: (kestrel_voting == 0 and kestrel_validator == 1 unless kestrel_standby == 1 unless kestrel_first_vote_waits == 1) unless on (job, instance) node:halted
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A member of the set is not voting. Check that its mesh port reaches the others."}

      - alert: KestrelKeyInUseTwice
        # A promotion that is refused shows for a moment.
        expr: kestrel_key_in_use_elsewhere == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Two processes run with this validator's key. Stop the one that is not voting, or run it with --standby."}

      - alert: KestrelBelowQuorum
        # The node itself is one of the quorum. One of the two alerts above pages; this says why.
        expr: kestrel_connected_validators + 1 < kestrel_quorum
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The validator is connected to too few others for a quorum. `kestrel validator list --ask` shows who is up."}

      - alert: KestrelNoQuorumMargin
        # The best view counts, since one node may be cut off. A chain can run below 0, on validators that
        # cannot be called. A halted one has its own alert.
        expr: max by (job, chain) (kestrel_quorum_margin * on (job, instance) group_left (chain) node:chain) <= 0 unless on (job, chain) chain:halted
        for: 2m
        labels: {severity: page}
        annotations: {summary: "One more failure halts the chain. `kestrel validator list` shows who is not signing."}

      - alert: KestrelFewCompleteValidators
        # So many may lie or fail. Only validators count, and the best view wins.
        expr: >
          max by (job, chain) (kestrel_complete_validators * on (job, instance) group_left (chain) node:chain)
            <= max by (job, chain) ((kestrel_validators - kestrel_quorum) * on (job, instance) group_left (chain) node:chain)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Too few validators hold the whole state. Remove no data and stop none of them. `kestrel validator list --ask` shows who they are."}

      - alert: KestrelRestoreNeeded
        expr: kestrel_ranges_to_restore > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "No disk in reach has a part of the state. Remove no data. `kestrel status` names what to restore."}

      - alert: KestrelHistoryLost
        expr: kestrel_history_lost_blocks > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "No peer offers some blocks that this node is to keep. Remove no data, and start every node or old disk that may have them."}

      - alert: KestrelHistoryScarce
        expr: kestrel_history_scarce_blocks > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "At most one peer has some blocks that this node holds. Keep its data, and have three nodes keep the whole history."}

      - alert: KestrelValidatorMissing
        expr: >
          count by (job, chain, validator, address) (kestrel_validator_missing * on (job, instance) group_left (chain) node:chain)
            > on (job, chain) group_left count by (job, chain) (kestrel_quorum_margin * on (job, instance) group_left (chain) node:chain) / 2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Most of these nodes see no votes from this validator. Tell its operator."}

      - alert: KestrelUpgradeNeeded
        expr: kestrel_protocol_approved > kestrel_protocol_newest
        labels: {severity: page}
        annotations: {summary: "The chain will switch to a protocol that this build does not speak, and the node will then stop. Upgrade it."}

      - alert: KestrelNotAnswering
        expr: kestrel_ready == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The node refuses queries. It is behind or out of touch with its peers, or nobody supplies its state."}

      - alert: KestrelStateBehind
        # One of the alerts above pages a minute later; this says why.
        expr: kestrel_state_lag_seconds > 0
        labels: {severity: ticket}
        annotations: {summary: "Blocks are coming, but the node's state does not follow them. Check its disk, its processor and its log."}

      - alert: KestrelWritesBehind
        # At 16 blocks the node stops voting and answering, and the alerts above page.
        expr: kestrel_unwritten_blocks > 3
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The disk writes the state more slowly than blocks come. Look for what else uses it, or give the node a faster one."}

      - alert: KestrelDiskLow
        expr: kestrel_disk_low == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk is nearly full, and the node stops when it is. Make room, or name two archives."}

      - alert: KestrelDiskFilling
        # Old versions of the state pile up for minutes after a start, so this looks at hours.
        expr: predict_linear(kestrel_disk_free_bytes[3h], 2 * 86400) < 0
        for: 3h
        labels: {severity: ticket}
        annotations: {summary: "At this rate the disk is full within two days. Make room, or name two archives."}

      - alert: KestrelHistoryFillsDisk
        expr: kestrel_disk_full_in_seconds < 7 * 86400
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Blocks will fill the disk within a week. Name two archives, or mend them."}

      - alert: KestrelHistoryOverBound
        # A file of blocks has 2 GB at 15,000 transfers a second, and goes as a whole.
        expr: kestrel_history_bytes > 1.2 * (kestrel_history_bound_bytes > 0)
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "Old blocks stay on the disk, since two places do not hold them or the state needs them. See the node's log."}

      - alert: KestrelArchiveDown
        expr: kestrel_archive_up == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.archive }} fails, or is not independent of another archive. Old blocks may have one copy left. The node's log says why."}

      - alert: KestrelArchiveBehind
        # It counts from the oldest block that the archive lacks, which trails the tip by under 50.
        expr: kestrel_archive_missing_blocks > 60
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.archive }} lacks blocks. Unless it is being filled, find out why before any machine is wiped."}

      - alert: KestrelVotesMissed
        expr: |
          sum without (outcome) (increase(kestrel_votes_total{outcome!="on_time"}[10m]))
            / sum without (outcome) (increase(kestrel_votes_total[10m])) > 0.02
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Over 2% of votes are late or missing. The node's status page gives the reasons."}

      - alert: KestrelFillStalled
        # Blocks bring accounts too, so under load the share moves even if the fill does not.
        expr: >
          kestrel_state_complete == 0 and ignoring (purpose, direction) (
            max_over_time(kestrel_state_sync_progress_ratio[10m]) - min_over_time(kestrel_state_sync_progress_ratio[10m]) < 0.001
            or rate(kestrel_peer_bytes_total{purpose="fill", direction="received"}[10m]) < 1000
          )
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The state is incomplete and its fill has stalled. Check that the fill is on and a peer is complete."}

      - alert: KestrelFewPeers
        expr: kestrel_peers < 2
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The node has fewer than two peers. Check its state port."}

      - alert: KestrelTransfersRefused
        expr: rate(kestrel_http_requests_total{route="/v1/transfers", status="429"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The mempool keeps refusing transfers for lack of room."}

      - alert: KestrelTransfersWaiting
        expr: kestrel_mempool_oldest_seconds > 30 unless on (job, instance) node:halted
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A transfer that could apply has waited here for over 30 s. The chain is overloaded, or this node reaches few leaders."}

      - alert: KestrelBackupOld
        expr: kestrel_backup_age_seconds > 900 unless on (job, instance) node:halted
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The backup in {{ $labels.folder }} is behind the chain, is another chain's, or cannot be read. Look at kestrel-backup.service."}

      - alert: KestrelConflictingVotes
        expr: kestrel_conflicting_votes > 0
        labels: {severity: ticket}
        annotations: {summary: "A validator has signed conflicting votes. Give the files in this node's evidence/ to the governors, and then move them away."}

      - alert: KestrelSmallBlocks
        # A halted chain has its own alert.
        expr: |
          (min_over_time(kestrel_mempool_transfers{kind="outbox"}[2m]) > ignoring (kind) kestrel_block_limit)
            and ignoring (kind) avg_over_time(kestrel_block_transfers[2m]) < kestrel_block_limit / 2
            and ignoring (kind) time() - kestrel_last_block_timestamp_seconds < 60
        for: 3m
        labels: {severity: ticket}
        annotations: {summary: "Blocks are under half full, though more than a block waits at this node. The leaders lack time, or its clients have left out nonces."}

      - alert: KestrelHostUnfit
        expr: kestrel_host_warning == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The machine will make the node late ({{ $labels.code }}). `kestrel status` says what to change."}

      - alert: KestrelRestarting
        expr: changes(kestrel_start_time_seconds[15m]) > 2
        labels: {severity: ticket}
        annotations: {summary: "The node keeps restarting. Its log says why it stops."}
