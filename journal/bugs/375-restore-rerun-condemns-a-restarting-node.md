# 375. A rerun of `cluster restore` condemns a restored node that is restarting

Status: open
Found by: the tester of the operator's tools

**How it showed.** It exited 1, and advised emptying or stopping a sound node. A rerun 1.5 s later exited 0. Release 0.2.0 fails
too.

**Cause.** From reading: a seated node that is opening its store shows no root and does not lead, and the command takes that for
other data.

**What failed.** No fix was tried. Left to try: wait a while for every created partition to have a leader before judging it.

Known issue: If `cluster restore` is run again while a restored node is starting, it can fail and advise emptying or stopping that node, or `--accept-data-loss`. Do none of that: wait until `cluster status` is healthy, and run it again.

Expected to fail: stuck/restore-rerun-condemns-a-restarting-node (race)
