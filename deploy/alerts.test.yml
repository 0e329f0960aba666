# Every alert fires for a sick node or a halted chain, and none for a healthy node that is still filling its state.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy joiner
    interval: 1m
    input_series:
      - {series: kestrel_build_info, values: 1x30}
      - {series: 'up{job="kestrel"}', values: 1x30}
      - {series: kestrel_start_time_seconds, values: 0x30}
      - {series: kestrel_last_block_timestamp_seconds, values: 0+60x30}
      - {series: kestrel_validator, values: 1x30}
      - {series: kestrel_voting, values: 0 1x29}
      - {series: kestrel_ready, values: 0 1x29}
      - {series: kestrel_state_lag_seconds, values: 0x30}
      - {series: kestrel_unwritten_blocks, values: 0 5 1x28}
      - {series: kestrel_peers, values: 0 8x29}
      - {series: kestrel_connected_validators, values: 0 2x29}
      - {series: kestrel_quorum, values: 3x30}
      - {series: kestrel_quorum_margin, values: 0 1x29}
      - {series: kestrel_validators, values: 4x30}
      - {series: kestrel_complete_validators, values: 1 2x29}
      - {series: 'kestrel_validator_missing{validator="ab", address="a:1"}', values: 1 stale}
      - {series: kestrel_protocol_approved, values: 2x30}
      - {series: kestrel_protocol_newest, values: 2x30}
      - {series: kestrel_disk_low, values: 0x30}
      - {series: kestrel_state_complete, values: 0x30}
      - {series: kestrel_state_sync_progress_ratio, values: 0+0.001x30}
      - {series: 'kestrel_votes_total{outcome="on_time"}', values: 0+60x30}
      - {series: 'kestrel_votes_total{outcome="abstained"}', values: 0 1x29}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[30m])
        eval_time: 30m
        exp_samples: []

  - name: a sick node
    interval: 1m
    input_series:
      - {series: kestrel_build_info, values: 1x30}
      - {series: 'up{job="kestrel"}', values: 0x30}
      - {series: kestrel_start_time_seconds, values: 0+60x30}
      - {series: kestrel_last_block_timestamp_seconds, values: 0+60x30}
      - {series: kestrel_validator, values: 1x30}
      - {series: kestrel_voting, values: 0x30}
      - {series: kestrel_ready, values: 0x30}
      - {series: kestrel_state_lag_seconds, values: 10+60x30}
      - {series: kestrel_unwritten_blocks, values: 16x30}
      - {series: kestrel_peers, values: 1x30}
      - {series: kestrel_connected_validators, values: 1x30}
      - {series: kestrel_quorum, values: 3x30}
      - {series: kestrel_disk_low, values: 1x30}
      - {series: kestrel_state_complete, values: 0x30}
      - {series: kestrel_state_sync_progress_ratio, values: 0.5x30}
      - {series: 'kestrel_votes_total{outcome="on_time"}', values: 0+57x30}
      - {series: 'kestrel_votes_total{outcome="late"}', values: 0+3x30}
      - {series: 'kestrel_http_requests_total{route="/v1/transfers", status="429"}', values: 0+5x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 12}]

  - name: blocks move the share of a node whose fill is off or gets nothing of use, and another fills slowly
    interval: 1m
    input_series:
      - {series: 'kestrel_state_complete{instance="off"}', values: 0x30}
      - {series: 'kestrel_state_sync_progress_ratio{instance="off"}', values: 0.5+0.002x30}
      - {series: 'kestrel_peer_bytes_total{instance="off", purpose="fill", direction="received"}', values: 0x30}
      - {series: 'kestrel_state_complete{instance="stuck"}', values: 0x30}
      - {series: 'kestrel_state_sync_progress_ratio{instance="stuck"}', values: 0.99+0.000001x30}
      - {series: 'kestrel_peer_bytes_total{instance="stuck", purpose="fill", direction="received"}', values: 0+1e6x30}
      - {series: 'kestrel_state_complete{instance="slow"}', values: 0x30}
      - {series: 'kestrel_state_sync_progress_ratio{instance="slow"}', values: 0+0.0005x30}
      - {series: 'kestrel_peer_bytes_total{instance="slow", purpose="fill", direction="received"}', values: 0+1e6x30}
      - {series: 'kestrel_peer_bytes_total{instance="slow", purpose="fill", direction="sent"}', values: 0x30}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: [{labels: '{instance="off"}', value: 1}, {labels: '{instance="stuck"}', value: 1}]

  - name: a standby does not vote, and another key runs twice
    interval: 1m
    input_series:
      - {series: 'kestrel_validator{instance="standby"}', values: 1x30}
      - {series: 'kestrel_voting{instance="standby"}', values: 0x30}
      - {series: 'kestrel_standby{instance="standby"}', values: 1x30}
      - {series: 'kestrel_key_in_use_elsewhere{instance="twin"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: [{labels: '{alertname="KestrelKeyInUseTwice"}', value: 1}]

  - name: a halted chain pages once
    interval: 1m
    input_series:
      - {series: kestrel_build_info, values: 1x30}
      - {series: 'kestrel_build_info{instance="a"}', values: 1x30}
      - {series: kestrel_last_block_timestamp_seconds, values: 0x30}
      - {series: 'kestrel_validator{instance="a"}', values: 1x30}
      - {series: 'kestrel_voting{instance="a"}', values: 1 0x29}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: [{labels: '{alertname="KestrelChainHalted"}', value: 1}]

  - name: a validator is missing, a node that is cut off misses another, and a build is too old
    interval: 1m
    input_series:
      - {series: 'kestrel_build_info{instance="a"}', values: 1x30}
      - {series: 'kestrel_build_info{instance="b"}', values: 1x30}
      - {series: 'kestrel_quorum_margin{instance="a"}', values: 0x30}
      - {series: 'kestrel_quorum_margin{instance="b"}', values: -1x30}
      - {series: 'kestrel_validator_missing{instance="a", validator="1", address="down:1"}', values: 1x30}
      - {series: 'kestrel_validator_missing{instance="b", validator="1", address="down:1"}', values: 1x30}
      - {series: 'kestrel_validator_missing{instance="b", validator="2", address="up:1"}', values: 1x30}
      - {series: kestrel_protocol_approved, values: 2x30}
      - {series: kestrel_protocol_newest, values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, address) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KestrelNoQuorumMargin"}', value: 1}
          - {labels: '{alertname="KestrelValidatorMissing", address="down:1"}', value: 1}
          - {labels: '{alertname="KestrelUpgradeNeeded"}', value: 1}

  - name: blocks that are lost, blocks that stay scarce, and blocks that are scarce during a restart
    interval: 1m
    input_series:
      - {series: 'kestrel_history_lost_blocks{instance="lost"}', values: 419x30}
      - {series: 'kestrel_history_scarce_blocks{instance="scarce"}', values: 419x30}
      - {series: 'kestrel_history_scarce_blocks{instance="passing"}', values: 419x3 0x26}
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KestrelHistoryLost", instance="lost"}', value: 1}
          - {labels: '{alertname="KestrelHistoryScarce", instance="scarce"}', value: 1}

  - name: only one validator of four is complete, and a joiner's first vote waits
    interval: 1m
    input_series:
      - {series: kestrel_build_info, values: 1x30}
      - {series: kestrel_validator, values: 1x30}
      - {series: kestrel_voting, values: 1x10 0x19}
      - {series: kestrel_first_vote_waits, values: 0x10 1x19}
      - {series: kestrel_validators, values: 4x30}
      - {series: kestrel_quorum, values: 3x30}
      - {series: kestrel_complete_validators, values: 4x10 1x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="KestrelFewCompleteValidators"}', value: 1}]

  - name: a range of keys that no disk has
    interval: 1m
    input_series:
      - {series: kestrel_ranges_to_restore, values: 0x10 1x19}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="KestrelRestoreNeeded"}', value: 1}]

  - name: a history that outgrows its disk, and a join that only takes its share
    interval: 10m
    input_series:
      - {series: 'kestrel_disk_free_bytes{instance="history"}', values: 60e9-250e6x48}
      - {series: 'kestrel_disk_free_bytes{instance="join"}', values: 20e9 15e9x47}
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertstate="firing"}[8h]))
        eval_time: 8h
        exp_samples: [{labels: '{instance="history"}', value: 1}]

  - name: an archive that is away, and one that works
    interval: 1m
    input_series:
      - {series: 'kestrel_archive_up{instance="away"}', values: 0x90}
      - {series: 'kestrel_archive_missing_blocks{instance="away"}', values: 40+60x90}
      - {series: 'kestrel_history_bytes{instance="away"}', values: 130e9x90}
      - {series: 'kestrel_history_bound_bytes{instance="away"}', values: 100e9x90}
      - {series: 'kestrel_disk_full_in_seconds{instance="away"}', values: 200000x90}
      - {series: 'kestrel_archive_up{instance="works"}', values: 1x90}
      - {series: 'kestrel_archive_missing_blocks{instance="works"}', values: 49x90}
      - {series: 'kestrel_history_bytes{instance="works"}', values: 102e9x90}
      - {series: 'kestrel_history_bound_bytes{instance="works"}', values: 100e9x90}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{labels: '{instance="away"}', value: 4}]

  - name: a host that is unfit for long, and one whose disk had a bad moment
    interval: 1m
    input_series:
      - {series: 'kestrel_host_warning{code="no_bbr"}', values: 1x30}
      - {series: 'kestrel_host_warning{code="slow_reads"}', values: 1x5 stale}
    promql_expr_test:
      - expr: count by (code) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: [{labels: '{code="no_bbr"}', value: 1}]

  - name: small blocks beside a long queue, and not full blocks, a short queue or a halt
    interval: 1m
    input_series:
      - {series: 'kestrel_build_info{instance="full"}', values: 1x30}
      - {series: 'kestrel_build_info{instance="halted"}', values: 1x30}
      - {series: 'kestrel_build_info{instance="idle"}', values: 1x30}
      - {series: 'kestrel_build_info{instance="small"}', values: 1x30}
      - {series: 'kestrel_mempool_transfers{instance="small",kind="outbox"}', values: 9000x10}
      - {series: 'kestrel_block_transfers{instance="small"}', values: 100x10}
      - {series: 'kestrel_block_limit{instance="small"}', values: 500x10}
      - {series: 'kestrel_last_block_timestamp_seconds{instance="small"}', values: 0+60x10}
      - {series: 'kestrel_mempool_transfers{instance="full",kind="outbox"}', values: 9000x10}
      - {series: 'kestrel_block_transfers{instance="full"}', values: 490x10}
      - {series: 'kestrel_block_limit{instance="full"}', values: 500x10}
      - {series: 'kestrel_last_block_timestamp_seconds{instance="full"}', values: 0+60x10}
      - {series: 'kestrel_mempool_transfers{instance="idle",kind="outbox"}', values: 150x10}
      - {series: 'kestrel_mempool_transfers{instance="idle",kind="parked"}', values: 9000x10}
      - {series: 'kestrel_block_transfers{instance="idle"}', values: 100x10}
      - {series: 'kestrel_block_limit{instance="idle"}', values: 500x10}
      - {series: 'kestrel_last_block_timestamp_seconds{instance="idle"}', values: 0+60x10}
      - {series: 'kestrel_mempool_transfers{instance="halted",kind="outbox"}', values: 9000x10}
      - {series: 'kestrel_block_transfers{instance="halted"}', values: 100x10}
      - {series: 'kestrel_block_limit{instance="halted"}', values: 500x10}
      - {series: 'kestrel_last_block_timestamp_seconds{instance="halted"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="KestrelSmallBlocks",instance="small"}', value: 1}]

  - name: a healthy chain silences no other, in the same job or in another
    interval: 1m
    input_series:
      - {series: 'kestrel_build_info{job="kestrel", instance="halted", chain="a"}', values: 1x30}
      - {series: 'kestrel_last_block_timestamp_seconds{job="kestrel", instance="halted"}', values: 0x30}
      - {series: 'kestrel_quorum_margin{job="kestrel", instance="halted"}', values: -1x30}
      - {series: 'kestrel_build_info{job="kestrel", instance="tight", chain="b"}', values: 1x30}
      - {series: 'kestrel_last_block_timestamp_seconds{job="kestrel", instance="tight"}', values: 0+60x30}
      - {series: 'kestrel_quorum_margin{job="kestrel", instance="tight"}', values: 0x30}
      - {series: 'kestrel_build_info{job="kestrel", instance="well", chain="c"}', values: 1x30}
      - {series: 'kestrel_last_block_timestamp_seconds{job="kestrel", instance="well"}', values: 0+60x30}
      - {series: 'kestrel_quorum_margin{job="kestrel", instance="well"}', values: 1x30}
      - {series: 'kestrel_build_info{job="staging", instance="staging", chain="a"}', values: 1x30}
      - {series: 'kestrel_last_block_timestamp_seconds{job="staging", instance="staging"}', values: 0+60x30}
      - {series: 'kestrel_quorum_margin{job="staging", instance="staging"}', values: 1x30}
      - {series: 'kestrel_validator{job="kestrel", instance="well"}', values: 1x30}
      - {series: 'kestrel_voting{job="kestrel", instance="well"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KestrelChainHalted", chain="a"}', value: 1}
          - {labels: '{alertname="KestrelNoQuorumMargin", chain="b"}', value: 1}
          - {labels: '{alertname="KestrelValidatorNotVoting"}', value: 1}

  - name: a chain runs with a margin below 0, and another has halted
    interval: 1m
    input_series:
      - {series: 'kestrel_build_info{instance="runs", chain="a"}', values: 1x30}
      - {series: 'kestrel_last_block_timestamp_seconds{instance="runs"}', values: 0+60x30}
      - {series: 'kestrel_quorum_margin{instance="runs"}', values: -1x30}
      - {series: 'kestrel_build_info{instance="stands", chain="b"}', values: 1x30}
      - {series: 'kestrel_last_block_timestamp_seconds{instance="stands"}', values: 0x30}
      - {series: 'kestrel_quorum_margin{instance="stands"}', values: -1x30}
    promql_expr_test:
      - expr: count by (alertname, chain) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="KestrelNoQuorumMargin", chain="a"}', value: 1}
          - {labels: '{alertname="KestrelChainHalted", chain="b"}', value: 1}

  - name: a transfer waits, a backup falls behind, and a validator votes twice
    interval: 1m
    input_series:
      - {series: kestrel_mempool_oldest_seconds, values: 0+60x30}
      - {series: 'kestrel_backup_age_seconds{folder="old"}', values: 900+60x30}
      - {series: 'kestrel_backup_age_seconds{folder="new"}', values: 5x30}
      - {series: 'kestrel_conflicting_votes{validator="1"}', values: 1x30}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: "{}", value: 3}]
