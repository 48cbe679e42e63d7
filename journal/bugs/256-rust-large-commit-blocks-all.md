# 256. After a large commit on a slow link, a Rust client never commits again

Status: open
Found by: the tester of the clients' later fixes

**How it showed.** A commit of 8 MB through a proxy of 0.5 MB/s ended as *unknown*, and so did every later one. 5e87bd0 saved the next small commit.

**Cause.** From reading: the keep-alive ping waits behind the upload and breaks the connection every 4 s. Since the fix of 4, the commit stays at the
head of its lane until it is decided.

**What failed.** No fix was tried. That of 4 stays, since it prevents a lost update. Left to try: count the node's window updates as life, and shut
out an overdue commit with an empty one, as Python does.

Known issue: a commit that takes over 4 s to upload, as 8 MB does through a slow proxy, can hold up all later commits of its Rust client until the leader changes. They end as *unknown*. Make a new client, and send smaller commits over such a link.

Expected to fail: stuck/rust-large-commit-blocks-all
