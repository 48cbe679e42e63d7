# 445. `load --overwrite` failed beside a key that came and went

Status: fixed
Found by: the tester of the latest fixes

**How it showed.** 3 of 20 loads failed with a conflict while a client put and deleted one of their keys. The fix for 438 caused
it.

**Cause.** The key was absent at both looks, and present at the commit between them. Nothing seemed to have changed, so the load
gave up.

**Fix.** It goes on by halves, and puts a key that conflicts by itself with no condition and no age.

**Test.** `a_load_that_overwrites_passes_a_key_that_comes_and_goes`, which failed without the fix. It does not force the order,
and tries 60 times. `a_load_that_overwrites_passes_a_key_that_is_absent_at_each_look_and_present_at_each_commit` forces it through a proxy, and failed with the fix
taken out. The tester's script exits 0.

**Cost.** A few more commits after such a conflict.
