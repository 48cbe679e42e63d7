# 1013. After an upgrade, a seeded partition's copies are refused their destination

Status: open
Found by: the tester of the operator's tools

- **Promise:** P234.
- **Trigger:** under 0.3.0, a backed-up lone store seeds a partition of three, which is upgraded before its first backup. The script needs `$SHARDROOT_0_3`.
- **Seen:** a backup of a copy other than the founder exits 1: "holds the backups of another copy". 3 of 3; the control held once. It is loud and loses nothing. With the founder up, a schedule did go on (one run).
- **Cause:** the fix of [479](479-clone-s-mark-collides.md) drops an older origin from the seat and the label on purpose. It has only 12 bits of each of its volume's names.

**Weighed, and not built.** To believe that origin brings 479 back: one clone in 4,095 would take the place in silence, where this is loud. To fork would also let any stray copy of that age stop the original's restores.
The refusal now names this cause. One backup from the founder, or one `--take-over`, ends it.

Expected to fail: promise/upgrade-refuses-a-seeded-partition-its-place
