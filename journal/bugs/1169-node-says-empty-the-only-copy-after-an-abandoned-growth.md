# 1169. Node says empty the only copy after an abandoned growth

Status: fixed
Found by: the tester of the tables and growth

**How it showed.** A lone node was started on a copy from before a growth that had been abandoned. It exited with "empty it, and the other nodes will fill it", and there were no other nodes.

**Cause.** The refusal is right, since the copy may lack commits. Its advice took any growth for a finished one, with living members.

**Fix.** The node cannot know who else has the data, so it no longer says so. It advises emptying only if another node leads, and otherwise names the recreation from that directory.

**Test.** `lose/node-says-empty-the-only-copy-after-an-abandoned-growth`, which now also follows the advice and reads the key.

**Cost.** None.
