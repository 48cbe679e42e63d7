# 1971. In mid-upgrade, the repeat of a saved keyed commit was a conflict

Status: fixed
Found by: a tester of the fixes

**How it showed.** An upgraded leader took a `load --overwrite` of a group's own dump. A node of 0.6.0 then led, and the repeat of a commit whose message was there got 409.

**Cause.** `TakeBack` did not wait for the level. It stores records that are in doubt or have been brought back, and 0.6.0 reads any fate that it does not know as a conflict.

**Fix.** Below level 6 no record changes, and `load` warns if one should have. To only delete records, which 0.6.0 understands, was weighed: a later restore could not bring them back (1882), and their letters may have no stubs (1972).

**Test.** Script in CI: wrong/old-leader-calls-a-saved-keyed-commit-a-conflict, also with `forward`.

**Cost.** Until the upgrade has ended, a group's restore leaves its keys as 0.6.0 does (1726). No record makes that release answer *unknown*.
