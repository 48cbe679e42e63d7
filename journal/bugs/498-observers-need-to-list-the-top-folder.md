# 498. Observers failed if they could not list the store's top folder

Status: fixed
Found by: the tester of the store's fixes
Last fix tried by: the tester of the closing fixes, who reran its script

**How it showed.** With that folder at mode 711, another user's `observe`, `dump`, `verify` and `watch` failed on a healthy store. The fixes of 467 and 468 caused it.

**Cause.** Both listed the folder: for runs that are kept apart, and for the files that only this release makes.

**Fix.** `verify` asks for those two files by name. An observer that may not list the folder goes by `runs` alone, so 467 is not fixed for it, and its known issue says so.

**Test.** The tester's script showed the fault without the fix, and exits 0 three times of three with it.

Script in CI: promise/observers-need-to-list-the-top-folder

**What failed.** Nothing.

**Cost.** None beyond that case of 467.
