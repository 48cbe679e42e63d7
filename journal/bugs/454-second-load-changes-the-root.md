# 454. A second load of the same dump changes the root

Status: open
Found by: the tester who checked the record against every promise

**How it showed.** `dump-load` failed in the full check from outside, whose rule is that a second load changes nothing. The rerun printed `loaded: 0`, and yet every key had a
new version. Keys and values were the same. Release 0.2.0 leaves equal keys alone.

**Cause.** The fix for 370 puts every equal key again, since nothing at the destination shows that the source has not renewed it.

**What failed.** Three ways to skip such a key were weighed for 370, and none was safe. That fix stays, since without it a key can expire early. The check is unchanged, so its full
run fails in that scenario. Left to try: keep a mark of the dump with the ages that a load gave, and skip a key whose version that same dump made.

Known issue: A rerun of `load` writes every key again, even if all have their values. It changes their versions and the root, shows in feeds, and needs the first load's space. Repeat only a load that failed, or whose source has changed.

Expected to fail: promise/second-load-changes-the-root
