# 429. A rerun of `load` failed every time while retention expired its keys

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Half of a dump was loaded under a rule of 60 s. Eleven reruns of eleven failed with a conflict, and the other
half was never loaded. Release 0.2.0 passes.

**Cause.** Since the fixes of 278 and 370, an equal key is put again on the condition that it has the version that was found.
Retention deleted one meanwhile.

**Fix.** After a conflict the commit's keys are read again, and those that have gone are put as new, with the age that they were
to get. Bug 438 has what became of other changes. Each repeat has fewer keys that can go, so it ends.

**Test.** `a_rerun_goes_on_when_a_key_that_it_has_found_goes_meanwhile`, in which the rerun fails without the fix. The tester's
script exits 0.

**Cost.** None without a conflict. A rerun over the network is still slower than that of 0.2.0, since it asks for ages: the tester
measured 11.5 s against 0.7 s for 200,000 equal keys.
