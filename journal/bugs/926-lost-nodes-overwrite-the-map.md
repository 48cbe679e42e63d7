# 926. Lost nodes overwrite the map

Status: fixed
Found by: the tester of replication

**How it showed.** Lost nodes led for a moment, and their placement replaced the true one.

**Cause.** As 906.

**Fix.** As 906.

**Test.** Its script, which is a race. Only the script has been seen to fail without the fix, by its finder.

**Cost.** Not measured.
