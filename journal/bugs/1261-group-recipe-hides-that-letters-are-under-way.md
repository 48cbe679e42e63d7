# 1261. The recipe for one group exits with 0 while letters to it are under way (a regression of 1251, 4af7b900)

Status: fixed
Found by: the tester of the last record

**Promise.** P250, restore.md: the recipe brings the group back. "After any failure, run it all again."

**Trigger.** A letter to the group waits at a sender whose partition is down. Writers and senders are stopped. The recipe is run as typed, and that partition then returns.

**Seen.** 3 of 3 on 43c5d80d. `erase` prints "more may arrive: run `erase` again" on stderr, but the chain loads and exits with 0. The old letter then overwrites the restored key. The control holds (1 of 1). So does the recipe from before 4af7b900, on the same binary (1 of 1).

**Cause.** `erase` prints its receipt before it reports a failed drain. `| grep '"root"'` drops that status too, not only a failed compaction's. The recipe could stop on that message, or on a distinct exit code.

**Fix.** The recipe goes on after a failed `erase` only if nothing but its removal from the disks failed.

**Test.** The script. No new tester has tried this form.

**Cost.** None.

Script in CI: promise/group-recipe-hides-that-letters-are-under-way
