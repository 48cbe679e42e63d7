# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: Positions have no owner, while the catalogue changes its leader
    interval: 1m
    input_series:
      - {series: 'shardroot_unowned_ratio{job="shardroot",instance="a"}', values: "0 0.1 stale"}
      - {series: 'shardroot_unowned_ratio{job="shardroot",instance="b"}', values: "_ _ 0.1"}
    alert_rule_test:
      - {eval_time: 1m, alertname: ShardrootUnowned, exp_alerts: []}
      - eval_time: 2m
        alertname: ShardrootUnowned
        exp_alerts:
          - exp_labels: {job: shardroot, severity: page}
            exp_annotations:
              summary: "Some groups are served by nobody. `shardroot cluster status` names their positions."
  - name: A partition loses its leader, and one replica stops advancing
    interval: 1m
    input_series:
      - {series: 'shardroot_leader{job="shardroot",instance="a",partition="0"}', values: "1x9 0x10"}
      - {series: 'shardroot_leader{job="shardroot",instance="b",partition="0"}', values: "0x20"}
      - {series: 'shardroot_seq{job="shardroot",instance="a",partition="0"}', values: "0+1000x20"}
      - {series: 'shardroot_seq{job="shardroot",instance="b",partition="0"}', values: "0+990x8 7920x11"}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardrootNoLeader, exp_alerts: []}
      - {eval_time: 9m, alertname: ShardrootReplicaBehind, exp_alerts: []}
      - eval_time: 12m
        alertname: ShardrootNoLeader
        exp_alerts:
          - exp_labels: {job: shardroot, partition: "0", severity: page}
            exp_annotations:
              summary: "Partition 0 takes no commits. `shardroot status` says what it waits for."
      - eval_time: 18m
        alertname: ShardrootReplicaBehind
        exp_alerts:
          - exp_labels: {job: shardroot, instance: b, partition: "0", severity: ticket}
            exp_annotations:
              summary: "b is over a minute behind its partition. Check its disk and network."
  - name: A partition's only node comes back empty, beside a spare
    interval: 1m
    input_series:
      - {series: 'shardroot_leader{job="shardroot",instance="a",partition="1"}', values: "1x9 stale"}
      - {series: 'shardroot_leader{job="shardroot",instance="a",partition="none"}', values: "_x10 0x10"}
      - {series: 'shardroot_leader{job="shardroot",instance="spare",partition="none"}', values: "0x20"}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardrootNoLeader, exp_alerts: []}
      - eval_time: 12m
        alertname: ShardrootNoLeader
        exp_alerts:
          - exp_labels: {job: shardroot, partition: "1", severity: page}
            exp_annotations:
              summary: "Partition 1 takes no commits. `shardroot status` says what it waits for."
  - name: One partition is retired, and another is lost
    interval: 1m
    input_series:
      - {series: 'shardroot_leader{job="shardroot",instance="a",partition="1"}', values: "1x4 stale"}
      - {series: 'shardroot_leader{job="shardroot",instance="b",partition="2"}', values: "1x4 stale"}
      - {series: 'shardroot_retired{job="shardroot",instance="c",partition="catalogue",number="2"}', values: "_x4 1x2 stale"}
    alert_rule_test:
      - eval_time: 12m
        alertname: ShardrootNoLeader
        exp_alerts:
          - exp_labels: {job: shardroot, partition: "1", severity: page}
            exp_annotations:
              summary: "Partition 1 takes no commits. `shardroot status` says what it waits for."
  - name: Of two blank nodes, one is an enrolled spare
    interval: 1m
    input_series:
      - {series: 'shardroot_ready{job="shardroot",instance="a",partition="none"}', values: "0x20"}
      - {series: 'shardroot_ready{job="shardroot",instance="b",partition="none"}', values: "0x20"}
      - {series: 'shardroot_node_info{job="shardroot",instance="a",partition="none",addr="a:7400"}', values: "1x20"}
      - {series: 'shardroot_node_info{job="shardroot",instance="b",partition="none",addr="b:7400"}', values: "1x20"}
      - {series: 'shardroot_spare{job="shardroot",instance="c",partition="catalogue",addr="b:7400"}', values: "1x20"}
    alert_rule_test:
      - eval_time: 12m
        alertname: ShardrootNodeNotReady
        exp_alerts:
          - exp_labels: {job: shardroot, instance: a, partition: none, severity: ticket}
            exp_annotations:
              summary: "a is not ready. Its /readyz says why."
  - name: A partition stays empty for days, and another cluster is no longer scraped
    interval: 4m
    input_series:
      - {series: 'shardroot_leader{job="shardroot",instance="a",partition="1"}', values: "1 stale _x800 1x9"}
      - {series: 'up{job="shardroot",instance="a"}', values: "1x820"}
      - {series: 'shardroot_leader{job="shardroot-old",instance="b",partition="0"}', values: "1 stale"}
      - {series: 'up{job="shardroot-old",instance="b"}', values: "1 stale"}
    alert_rule_test:
      - eval_time: 50h
        alertname: ShardrootNoLeader
        exp_alerts:
          - exp_labels: {job: shardroot, partition: "1", severity: page}
            exp_annotations:
              summary: "Partition 1 takes no commits. `shardroot status` says what it waits for."
      - {eval_time: 53h40m, alertname: ShardrootNoLeader, exp_alerts: []}
  - name: One node's damage is repaired at once, and another's stays
    interval: 1m
    input_series:
      - {series: 'shardroot_damaged_shards{job="shardroot",instance="a",partition="0"}', values: "0 1 0x10"}
      - {series: 'shardroot_damaged_shards{job="shardroot",instance="b",partition="1"}', values: "0 2x11"}
    alert_rule_test:
      - {eval_time: 2m, alertname: ShardrootDamaged, exp_alerts: []}
      - eval_time: 7m
        alertname: ShardrootDamaged
        exp_alerts:
          - exp_labels: {job: shardroot, instance: b, partition: "1", severity: page}
            exp_annotations:
              summary: "b has damage that no peer has repaired. `shardroot status` names the files."
  - name: One partition's backups go on after a takeover, and another's stop though a node restarts
    interval: 5m
    input_series:
      - {series: 'shardroot_backup_age_seconds{job="shardroot",instance="a",partition="0"}', values: "0+300x7 0+300x2 0+300x2"}
      - {series: 'shardroot_backup_period_seconds{job="shardroot",instance="a",partition="0"}', values: "900x13"}
      - {series: 'shardroot_backup_age_seconds{job="shardroot",instance="b",partition="1"}', values: "0+300x13"}
      - {series: 'shardroot_backup_period_seconds{job="shardroot",instance="b",partition="1"}', values: "900x13"}
      - {series: 'shardroot_backup_age_seconds{job="shardroot",instance="c",partition="1"}', values: "0+300x8 0+300x4"}
      - {series: 'shardroot_backup_period_seconds{job="shardroot",instance="c",partition="1"}', values: "900x13"}
    alert_rule_test:
      - {eval_time: 39m, alertname: ShardrootBackupOverdue, exp_alerts: []}
      - eval_time: 56m
        alertname: ShardrootBackupOverdue
        exp_alerts:
          - exp_labels: {job: shardroot, partition: "1", severity: ticket}
            exp_annotations:
              summary: "Partition 1 has had no backup for three periods. Its nodes' logs say why."
  - name: One node is under heavy load, one wakes from rest, and one's checkpoints fail
    interval: 1m
    input_series:
      - {series: 'shardroot_replay_bytes{job="shardroot",instance="busy"}', values: "1300000000x20"}
      - {series: 'shardroot_checkpoints_total{job="shardroot",instance="busy"}', values: "0+20x20"}
      - {series: 'shardroot_replay_bytes{job="shardroot",instance="quiet"}', values: "0x14 4096 0x5"}
      - {series: 'shardroot_checkpoints_total{job="shardroot",instance="quiet"}', values: "7x15 8x5"}
      - {series: 'shardroot_replay_bytes{job="shardroot",instance="stuck"}', values: "939524096x20"}
      - {series: 'shardroot_checkpoints_total{job="shardroot",instance="stuck"}', values: "0+20x3 60x17"}
    alert_rule_test:
      - eval_time: 15m
        alertname: ShardrootCheckpointsBehind
        exp_alerts:
          - exp_labels: {job: shardroot, instance: stuck, severity: ticket}
            exp_annotations:
              summary: "stuck has ended no checkpoint for 10 minutes, and its commits will stop. Its log says why."
  - name: A revocation list passes its next update
    interval: 1m
    input_series:
      - {series: 'shardroot_revocation_list_due_seconds{job="shardroot",instance="a"}', values: "150x5"}
    alert_rule_test:
      - {eval_time: 2m, alertname: ShardrootRevocationListOutdated, exp_alerts: []}
      - eval_time: 3m
        alertname: ShardrootRevocationListOutdated
        exp_alerts:
          - exp_labels: {job: shardroot, instance: a, severity: ticket}
            exp_annotations:
              summary: "A revocation list of a is past its next update, and may lack revocations. Renew it."
  - name: Timers fall behind
    interval: 1m
    input_series:
      - {series: 'shardroot_expiry_late_seconds{job="shardroot",instance="a",partition="0"}', values: "9 0 30+60x3"}
    alert_rule_test:
      - {eval_time: 3m, alertname: ShardrootExpiryLate, exp_alerts: []}
      - eval_time: 4m
        alertname: ShardrootExpiryLate
        exp_alerts:
          - exp_labels: {job: shardroot, partition: "0", severity: page}
            exp_annotations:
              summary: "Timers of partition 0 are late, so their groups' reads wait. Its leader's log says why."
  - name: Restarts are no elections
    interval: 1m
    input_series:
      - {series: 'shardroot_term{job="shardroot",instance="a",partition="0"}', values: "1 2 3 0 4 5 5"}
      - {series: 'shardroot_term{job="shardroot",instance="b",partition="0"}', values: "1 2 3 4 4 0 5"}
      - {series: 'shardroot_term{job="shardroot",instance="c",partition="0"}', values: "1 0 3 0 4 5 0"}
      - {series: 'shardroot_term{job="shardroot",instance="d",partition="1"}', values: "1+1x6"}
    alert_rule_test:
      - eval_time: 6m
        alertname: ShardrootElectionsRepeat
        exp_alerts:
          - exp_labels: {job: shardroot, partition: "1", severity: ticket}
            exp_annotations:
              summary: "Partition 1 keeps changing its leader. Check its disks and network."

  - name: One standby goes down and another falls behind, beside one that follows
    interval: 1m
    input_series:
      - {series: 'up{job="shardroot",instance="down"}', values: "1x2 0x20"}
      - {series: 'up{job="shardroot",instance="late"}', values: "1x22"}
      - {series: 'up{job="shardroot",instance="well"}', values: "1x22"}
      - {series: 'shardroot_standby{job="shardroot",instance="down",partition="0"}', values: "1x2 stale"}
      - {series: 'shardroot_standby{job="shardroot",instance="late",partition="0"}', values: "1x22"}
      - {series: 'shardroot_standby{job="shardroot",instance="well",partition="0"}', values: "1x22"}
      - {series: 'shardroot_standby_lag_seconds{job="shardroot",instance="down",partition="0"}', values: "0.2x2 stale"}
      - {series: 'shardroot_standby_lag_seconds{job="shardroot",instance="late",partition="0"}', values: "0.2x2 60+60x19"}
      - {series: 'shardroot_standby_lag_seconds{job="shardroot",instance="well",partition="0"}', values: "0.2x22"}
      - {series: 'shardroot_ready{job="shardroot",instance="late",partition="0"}', values: "1x2 0x20"}
      - {series: 'shardroot_seq{job="shardroot",instance="late",partition="0"}', values: "7x22"}
      - {series: 'shardroot_seq{job="shardroot",instance="well",partition="0"}', values: "7+1000x22"}
      - {series: 'shardroot_can_take_over{job="shardroot",instance="leader",partition="0"}', values: "1x2 0x20"}
    alert_rule_test:
      - {eval_time: 2m, alertname: ShardrootCannotTakeOver, exp_alerts: []}
      - {eval_time: 20m, alertname: ShardrootNodeDown, exp_alerts: []}
      - {eval_time: 20m, alertname: ShardrootNodeNotReady, exp_alerts: []}
      - {eval_time: 20m, alertname: ShardrootReplicaBehind, exp_alerts: []}
      - eval_time: 20m
        alertname: ShardrootStandbyBehind
        exp_alerts:
          - exp_labels: {job: shardroot, instance: down, severity: ticket}
            exp_annotations:
              summary: "The standby down is down, or over 10 s behind. Check its disk, and the link between the regions."
          - exp_labels: {job: shardroot, instance: late, severity: ticket}
            exp_annotations:
              summary: "The standby late is down, or over 10 s behind. Check its disk, and the link between the regions."
      - eval_time: 20m
        alertname: ShardrootCannotTakeOver
        exp_alerts:
          - exp_labels: {job: shardroot, severity: page}
            exp_annotations:
              summary: "The standby region could not take over. `shardroot cluster status` says what it lacks."
