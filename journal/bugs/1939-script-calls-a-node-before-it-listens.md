# 1939. A script calls a node before it listens

Status: fixed
Found by: CI

**How it showed.** On a loaded machine, `stuck/recoveries-of-the-last-release-stop-the-next` could not tell: its command's one address refused the connection.

**Cause.** By reading, the script ran `cluster replace` as soon as it had started that node.

**Fix.** It waits until the node listens.

**Test.** That script.

**Cost.** None.
