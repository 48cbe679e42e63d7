# 45. Small clock jumps that 0.1.0 recorded hasten expiry after the upgrade

Status: open
Found by: the review of 5e87bd0

**How it showed.** Twenty jumps of 8 s made a rule of 100 s delete keys of 4 s.

**Cause.** 0.1.0 kept only dates. A gap between two of them that is under 10 s, or 3% of its age, is taken for time that passed.

**Fix.** None. Dates cannot tell such a jump from a pause, so the only safe rule counts every commit of 0.1.0 as new at the
upgrade. That was weighed and not built: a store that expires after 30 days would delete nothing for 30 days, and fill a disk that
is two thirds full.

**Test.** The one below, on the dates alone.

**Cost.** None.

Known issue: if a machine's clock jumped forward in small steps while it ran 0.1.0, what it saved before them expires early by their sum. Give rules that much more age until those keys have gone.

Expected to fail: crates/store/src/catalog/ages.rs::small_jumps_of_the_clock_make_no_commit_older
