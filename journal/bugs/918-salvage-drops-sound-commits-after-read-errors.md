# 918. Salvage drops sound commits after read errors

Status: open
Found by: the tester of the store

**Promise:** P269, arguably. P73 counts unreadable files as damage, and K4 allows chosen losses. But here no byte is damaged.

**Trigger:** a killed lone store's commit segment gives EIO throughout `salvage --accept-data-loss`, after its first reads, and later reads well. It is rare, and needs the operator's flag.

**Seen:** `salvage` exits 0 at seq 0. With reads working again, the node serves 0 of 20 saved commits: 10 of 10 cases, in two runs. A single failed read loses nothing (10 of 10).

**Control:** "needs no salvage", and all 20 stay (10 of 10).

**Cause, from reading:** `unless_damaged` in `crates/store/src/image/salvage.rs` takes every `Error::Damaged` for the log's end, even `Flaw::Unreadable`, which "may pass". `check_is_needed` and `Salvage::begin` both use it.

**The finder's proposal:** drop only on `Flaw::Corrupt`. Refuse on `Unreadable`, and advise a retry or a copy of the directory.

**Elsewhere, untested:** `Salvage::begin` silently skips an unreadable covered record's copies, and unreadable headers lower `highest_seen`, so the explanation may understate the loss.

Expected to fail: lose/salvage-drops-sound-commits-after-read-errors
