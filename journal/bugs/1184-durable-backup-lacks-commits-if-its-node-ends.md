# 1184. Durable backup lacks commits if its node ends

Status: fixed
Found by: the tester of the record

**How it showed.** A lone node crashed just after `backup --durable` began. The backup exited 0 at seq 200, though 300 had been returned.

**Cause.** The fix of 1144 waits a second for the node's word, and took no word for nothing saved.

**Fix.** With no word and no fresh root it starts again, and so reads the crashed node's log. After ten tries it refuses.

**Test.** `promise/durable-backup-lacks-commits-if-its-node-ends`.

**Cost.** It fails beside a node that takes over ten seconds to open its store.
