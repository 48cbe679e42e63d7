# 257. Python uploads an unknown commit once for each retry

Status: open
Found by: the tester of the clients' later fixes

**How it showed.** A commit of 750 kB on 1 Mbit/s, with a timeout of 2 s, was retried 12 times. Later commits were refused for over 40 s. 5e87bd0
saved them.

**Cause.** Since the fixes of 4 and 229, each retry that is given up must be settled by itself, and their uploads share the link.

**What failed.** No fix was tried. Those of 4 and 229 stay, since they prevent a lost update. Left to try: keep one unsettled commit for each
identity, and one upload at a time.

Known issue: after many retries, under one `Identity`, of a commit that is too large for its link and timeout, a Python client sends all the copies at once and refuses later commits meanwhile. Raise `timeout`, or make a new client.

Expected to fail: stuck/python-uploads-every-retry
