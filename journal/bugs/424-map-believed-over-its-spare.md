# 424. A restart forgot news that had reached only the map's spare

Status: fixed
Found by: the tester of the core, from reading

**How it showed.** In a unit test, `map.spare` said that a partition had been created again, and `map` did not yet. The next start believed `map`. A
superseded node would then serve again until it was told once more. It was not run on the real programs.

**Cause.** The spare is written first, and was read only if the other was damaged or missing.

**Fix.** A start merges the two, and writes both again if they differ.

**Test.** `map::tests::news_that_reached_only_the_spare_outlives_a_restart`: without the fix it had the old generation.

**Cost.** None.
