# 371. A rerun of `cluster restore` is stuck if the founder is lost just as its peers have their copies

Status: open
Found by: the tester of the operator's tools

**How it showed.** Every rerun exited 1 with "holds a store: create the partition there, or empty its directory". Nothing was
lost.

**Cause.** Both peers have the image, and neither has the entry with the members. The fix for 266 has one of them create the
partition, and a replica refuses that while another blank peer has a log.

**What failed.** No fix was tried. Left to try: let a creation accept a blank peer whose log ends where its own does.

Known issue: If the node that restores a partition loses its disk just as both peers have finished copying it, `cluster restore` refuses to go on. Empty the directory of the node that it names, and run it again.

Expected to fail: stuck/restore-rerun-sticks-after-the-copies (race)
