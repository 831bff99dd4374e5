# Prometheus alerting rules. They expect one cluster, whose servers are scraped as the job "deputy-server".
groups:
  - name: deputy
    rules:
      - alert: DeputyShardHasNoLeader
        expr: max by (shard) (deputy_shard_is_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} has no leader, and calls that need it wait. `deputy status` says why.

      - alert: DeputyShardAwaitsRepair
        expr: max by (shard) (deputy_shard_is_unrepaired) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} lets no mount in after an override. Run `deputy fsck --repair`.

      - alert: DeputyServerDown
        expr: up{job="deputy-server"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is down. Until it is back or replaced, its shards wait whenever another server is down."

      - alert: DeputyReplicaStopped
        expr: deputy_shard_is_stopped == 1
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} on {{ $labels.instance }} cannot apply an entry of its log. `deputy status` says which.

      - alert: DeputyServerOutOfReach
        expr: max(deputy_shard_unreachable_servers) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: Clients cannot reach a server that the other servers can. `deputy status` says which.

      - alert: DeputyReplicaWaiting
        expr: deputy_shard_is_waiting == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} on {{ $labels.instance }} takes no part. `deputy status` says why.

      - alert: DeputyServerFull
        expr: deputy_server_room_bytes == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is short of memory or disk, so creates and writes fail. Remove files."

      - alert: DeputyServerFillingUp
        expr: deputy_server_room_bytes < deputy_server_tree_bytes / 4
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds four fifths of what its memory and disk allow."

      - alert: DeputyMountsRefused
        expr: deputy_server_connections >= deputy_server_max_connections or deputy_shard_is_refusing_sessions == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is at a limit of connections or sessions, so new mounts wait. `deputy status` says which."

      - alert: DeputySessionsEvicted
        expr: max by (shard) (increase(deputy_shard_evictions_total[10m])) > 0
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} has evicted a client. `deputy loss` on that client says what it lost.

      - alert: DeputyCommitDropped
        expr: max by (shard) (increase(deputy_shard_dropped_commits_total[1h])) > 0
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} could not apply its part of a saved change. Run `deputy fsck --repair`.

      - alert: DeputyMountHasLostWork
        expr: deputy_mount_lost_records > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has lost work, and fails every change and sync. Run `deputy loss MOUNTPOINT` there."

      - alert: DeputyMountCannotSave
        expr: deputy_mount_unsaved_records > 0 and increase(deputy_mount_store_retries_total[2m]) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} finds the object store away or full. Its writes and syncs wait."

      - alert: DeputyDamagedContents
        expr: increase(deputy_mount_damaged_reads_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has read a damaged pack. Run `deputy fsck`."
