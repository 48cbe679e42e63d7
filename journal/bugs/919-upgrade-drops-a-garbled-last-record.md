# 919. Upgrade drops a garbled last record

Status: open
Found by: the tester of stated limits

**Promise:** P1, P73, P89.

**Trigger:** the manual's upgrade kills a node of 0.3.0, and its last record has two wrong bits. Rare.

**Seen:** 3 of 3. Seq 3 was returned, and the store opens at 2.

**Control:** holds with no wrong bit.

**Cause:** `check_not_garbled` in crates/store/src/log/reader.rs needs stamps, which old records lack.

**The finder's proposal:** in a lone store, refuse an old-format last record that has a whole header and a bad body, and name `salvage`. A true tear at the upgrade then needs that command, or one clean stop under the old release.

**Elsewhere:** a garbled header still looks like free space.

Expected to fail: lose/upgrade-drops-a-garbled-last-record
