# For `promtool test rules`: each alert is quiet while all is well, and fires once it isn't.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="deputy-server", instance="a"}', values: 1x9 0x20 }
      - { series: 'deputy_shard_is_leader{shard="0", instance="b"}', values: 1x9 0x20 }
      - { series: 'deputy_shard_is_leader{shard="0", instance="c"}', values: 0x30 }
      - { series: 'deputy_shard_is_waiting{shard="0", instance="c"}', values: 0x9 1x20 }
      - { series: 'deputy_shard_is_unrepaired{shard="0", instance="c"}', values: 0x9 1x20 }
      - { series: 'deputy_server_tree_bytes{instance="b"}', values: 70x9 100x20 }
      - { series: 'deputy_server_room_bytes{instance="b"}', values: 30x9 0x20 }
      - { series: 'deputy_shard_evictions_total{shard="0", instance="b"}', values: 3x19 4x10 }
      - { series: 'deputy_shard_dropped_commits_total{shard="0", instance="b"}', values: 0x19 1x10 }
      - { series: 'deputy_mount_lost_records{instance="m"}', values: 0x19 7x10 }
      - { series: 'deputy_mount_unsaved_records{instance="m"}', values: 50x30 }
      - { series: 'deputy_mount_store_retries_total{instance="m"}', values: 2x9 3+10x20 }
      - { series: 'deputy_mount_damaged_reads_total{instance="m"}', values: 0x19 1x10 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="DeputyShardHasNoLeader"}', value: 1 }
          - { labels: '{alertname="DeputyShardAwaitsRepair"}', value: 1 }
          - { labels: '{alertname="DeputyServerDown"}', value: 1 }
          - { labels: '{alertname="DeputyReplicaWaiting"}', value: 1 }
          - { labels: '{alertname="DeputyServerFull"}', value: 1 }
          - { labels: '{alertname="DeputyServerFillingUp"}', value: 1 }
          - { labels: '{alertname="DeputySessionsEvicted"}', value: 1 }
          - { labels: '{alertname="DeputyCommitDropped"}', value: 1 }
          - { labels: '{alertname="DeputyMountHasLostWork"}', value: 1 }
          - { labels: '{alertname="DeputyMountCannotSave"}', value: 1 }
          - { labels: '{alertname="DeputyDamagedContents"}', value: 1 }
