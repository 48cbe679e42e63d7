# 1013. After an upgrade, a seeded partition's copies are refused their destination

Status: open
Found by: the tester of the operator's tools

- **Promise:** P234.
- **Trigger:** under 0.3.0, a backed-up lone store seeds a partition of three, which is upgraded before its first backup. The script needs `$SHARDROOT_0_3`.
- **Seen:** a backup of a copy other than the founder exits 1: "holds the backups of another copy". 3 of 3; the control held once. It is loud and loses nothing. With the founder up, a schedule did go on (one run).
- **Cause,** from leads.md, not traced: `Label::upgrade` (crates/tree/src/legacy/v2/manifest.rs) drops the label's origin.

Expected to fail: promise/upgrade-refuses-a-seeded-partition-its-place
