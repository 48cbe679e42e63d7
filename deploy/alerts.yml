# Prometheus alert rules. They expect one cluster per scrape job, in jobs named shardroot*.
# Check them with: promtool test rules deploy/*.test.yml
groups:
  - name: shardroot
    rules:
      - alert: ShardrootNoLeader
        # Nodes that come back empty name no partition, so it looks for those of the last day, and for
        # those that it has fired for, as long as their job is scraped, and until they are retired.
        expr: >-
          (max by (job, partition) (max_over_time(shardroot_leader{partition!="none"}[1d]))
          or max by (job, partition) (max_over_time(ALERTS{alertname="ShardrootNoLeader"}[1d]) and on (job) up))
          unless max by (job, partition) (shardroot_leader) == 1
          unless on (job, partition) label_replace(max_over_time(shardroot_retired[1d]), "partition", "$1", "number", "(.*)")
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Partition {{ $labels.partition }} takes no commits. `shardroot status` says what it waits for."

      - alert: ShardrootCommitsFailing
        expr: sum by (job, instance, cause) (rate(shardroot_commits_total{cause=~"disk_full|disk_error|damaged"}[2m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Commits on {{ $labels.instance }} fail with {{ $labels.cause }}. Its log names the file."

      - alert: ShardrootDamaged
        expr: shardroot_damaged_shards > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has damage that no peer has repaired. `shardroot status` names the files."

      - alert: ShardrootDiskAlmostFull
        expr: shardroot_disk_free_bytes / shardroot_disk_bytes < 0.05
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has under 5% of its disk free. Delete and compact, or add space."

      - alert: ShardrootNodeDown
        expr: up{job=~"shardroot.*"} == 0 unless on (job, instance) last_over_time(shardroot_standby[1d]) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or replace it. If its partition is retired, stop scraping it."

      - alert: ShardrootNodeNotReady
        expr: >-
          shardroot_ready == 0 unless on (job, instance) (shardroot_node_info and on (job, addr) shardroot_spare == 1)
          unless on (job, instance) shardroot_standby == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz says why."

      - alert: ShardrootReplicaBehind
        # Against the seq of a minute ago, since nodes are scraped at different moments.
        expr: shardroot_seq < on (job, partition) group_left max by (job, partition) (shardroot_seq offset 1m) unless on (job, instance) shardroot_standby == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is over a minute behind its partition. Check its disk and network."

      - alert: ShardrootStandbyBehind
        # One that is down says nothing, so it is known by what it last said.
        expr: >-
          max by (job, instance) (last_over_time(shardroot_standby[1d])) == 1 and on (job, instance) up
          unless on (job, instance) shardroot_standby_lag_seconds < 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The standby {{ $labels.instance }} is down, or over 10 s behind. Check its disk, and the link between the regions."
      - alert: ShardrootCannotTakeOver
        expr: min by (job) (shardroot_can_take_over) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The standby region could not take over. `shardroot cluster status` says what it lacks."
      - alert: ShardrootElectionsRepeat
        # The partition's term, since a node's own starts from 0 at each restart.
        expr: changes(max by (job, partition) (shardroot_term)[15m:15s]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "Partition {{ $labels.partition }} keeps changing its leader. Check its disks and network."

      - alert: ShardrootOverloaded
        expr: avg_over_time(shardroot_queue_ratio[5m]) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is pushing back on its clients. Add a partition, or a faster disk."

      - alert: ShardrootCommitsSlow
        expr: histogram_quantile(0.99, rate(shardroot_commit_seconds_bucket[5m])) > 0.04
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of commits on {{ $labels.instance }} wait over 40 ms. Check sync time and load."

      - alert: ShardrootSyncsSlow
        expr: rate(shardroot_sync_seconds_total[5m]) / rate(shardroot_syncs_total[5m]) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Syncs on {{ $labels.instance }} average over 10 ms. Its disk is throttled or failing."

      - alert: ShardrootDiskFilling
        expr: predict_linear(shardroot_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within 6 hours. Expire history, or add space."

      - alert: ShardrootCheckpointsBehind
        expr: shardroot_replay_bytes > 0 and increase(shardroot_checkpoints_total[5m]) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has ended no checkpoint for 10 minutes, and its commits will stop. Its log says why."

      - alert: ShardrootCompactionBehind
        expr: rate(shardroot_held_seconds_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} holds commits back so that compaction can keep up. Add memory, cores or a partition."

      - alert: ShardrootMaintenanceFailing
        expr: increase(shardroot_maintenance_failures_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Flushes or merges fail on {{ $labels.instance }}. Its log names the file."

      - alert: ShardrootPinHoldsSpace
        expr: shardroot_pinned_bytes / shardroot_disk_bytes > 0.05
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "A reader pins over 5% of the disk of {{ $labels.instance }}. Look for a stuck dump or backup."

      # The highest, since a node that has just started knows of no age beyond its own.
      - alert: ShardrootExpiryLate
        expr: max by (job, partition) (shardroot_expiry_late_seconds) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Timers of partition {{ $labels.partition }} are late, so their groups' reads wait. Its leader's log says why."

      - alert: ShardrootBackupOverdue
        expr: max by (job, partition) (shardroot_backup_age_seconds / shardroot_backup_period_seconds) > 3
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Partition {{ $labels.partition }} has had no backup for three periods. Its nodes' logs say why."

      - alert: ShardrootUnowned
        expr: max by (job) (shardroot_unowned_ratio) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some groups are served by nobody. `shardroot cluster status` names their positions."

      - alert: ShardrootBraked
        expr: max by (job) (shardroot_braked) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "So many nodes are missing that none is replaced. Bring them back, or use `cluster replace`."

      - alert: ShardrootReleasesMixed
        # Over an hour, so that a restart of the only node of its release does not start the count afresh.
        expr: count by (job) (count by (job, version) (max_over_time(shardroot_node_info[1h]))) > 1
        for: 14d
        labels: {severity: ticket}
        annotations:
          summary: "Nodes have run different releases for 14 days, so new features and balancing may wait. `shardroot cluster status` names the next to upgrade."

      - alert: ShardrootCertificateExpiring
        expr: shardroot_certificate_expiry_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days. Replace its files."

      - alert: ShardrootRevocationListOutdated
        expr: shardroot_revocation_list_due_seconds < time()
        labels: {severity: ticket}
        annotations:
          summary: "A revocation list of {{ $labels.instance }} is past its next update, and may lack revocations. Renew it."

      - alert: ShardrootCertificatesRefused
        expr: shardroot_certificates_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} still trusts its earlier TLS files, since the new ones are not a valid set. Its log says why."
