# 716. A bad spare blocks every replacement

Status: fixed
Found by: a tester who did not write the code

**How it shows.** A dead node's spare has too small a disk. A node of another partition dies, and its sound spare stays unused.

**Cause.** A duty ends only when its spare votes or is missing, and it counts against the limit on replacements until then. Under 100 partitions that limit is
one.

**Fix.** A spare that makes no progress for `--replace-after` gives up its turn.

Test: stuck/a-bad-spare-blocks-every-replacement
