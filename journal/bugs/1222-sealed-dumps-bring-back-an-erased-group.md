# 1222. A pool's `--sealed` dumps bring back a group that was erased after its move

Status: fixed
Found by: the tester of the core

**How it showed.** A group moved, and was erased while its source lingered. The source's dump gave the erased message with a tenure, and the target's gave nothing. So by the manual's rule the message counted.

**Cause.** Only keys' lines had tenures, so an empty group could not outrank its old copy.

**Fix.** With `--sealed`, the first line gives the tenure of every position that it covers. No directory can hide the old copy by itself, since the target's dump may be from before the move.

**Test.** `an_emptied_groups_dump_outranks_its_sealed_copy_which_can_still_be_loaded`. The reader in `wrong/sealed-dumps-bring-back-an-erased-group` now uses `tenures`, and still fails without the fix.

**Cost.** A program that joins such dumps must read the new field.
