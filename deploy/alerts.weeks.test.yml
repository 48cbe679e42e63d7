# The rules that wait for weeks, which would take a minute at the usual interval.
rule_files: [alerts.yml]
evaluation_interval: 30m
tests:
  - name: One cluster stays half upgraded, and another ends its upgrade after 13 days
    interval: 30m
    input_series:
      - {series: 'shardroot_node_info{job="shardroot",instance="a",version="0.5.0"}', values: "1x700"}
      - {series: 'shardroot_node_info{job="shardroot",instance="b",version="0.6.0"}', values: "1x300 stale 1x400"}
      - {series: 'shardroot_node_info{job="shardroot-2",instance="c",version="0.5.0"}', values: "1x624"}
      - {series: 'shardroot_node_info{job="shardroot-2",instance="d",version="0.6.0"}', values: "1x700"}
    alert_rule_test:
      - {eval_time: 335h, alertname: ShardrootReleasesMixed, exp_alerts: []}
      - eval_time: 337h
        alertname: ShardrootReleasesMixed
        exp_alerts:
          - exp_labels: {job: shardroot, severity: ticket}
            exp_annotations:
              summary: "Nodes have run different releases for 14 days, so new features and balancing may wait. `shardroot cluster status` names the next to upgrade."
