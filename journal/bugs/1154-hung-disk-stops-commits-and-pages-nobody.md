# 1154. Hung disk stops commits and pages nobody

Status: open
Found by: the tester of upgrades and alerts

**Promise.** P373 to P375: `shardroot_leader` is "1 if it takes commits", a partition that "takes no commits" pages, and so do failing commits. P371: `/readyz` is 200 only if the node "has not stalled".

**Trigger.** Writes hang (`fsfreeze`, as on a stuck cloud volume) on a lone node's disk, or on two or three disks of a partition (`three`).

**Seen.** Every commit times out, and `cluster status` says `critical`. No page is even pending, under a real Prometheus with deploy/alerts.yml. `shardroot_leader` stays 1, and `commits_total` counts no failure. The lone node also has `shardroot_ready` 1. 3 of 3 for both forms. The control (a disk that fails its writes) pages within seconds.

**Cause.** `render` (crates/server/src/monitor/metrics.rs) sets `leader` from the role alone, even while the leader has stalled. `commits_total` counts only answers, and a hung commit has none. No metric carries `disk_fault`. For a lone node, `hang::stall_of` takes only hung *reads* for a stall.

Expected to fail: promise/hung-disk-stops-commits-and-pages-nobody
