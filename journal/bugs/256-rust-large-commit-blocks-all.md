# 256. After a large commit on a slow link, a Rust client never committed again

Status: fixed
Found by: the tester of the clients' later fixes

**How it showed.** A commit of 8 MB through a proxy of 0.5 MB/s ended as *unknown*, and so did every later one. 5e87bd0 saved the next small commit.

**Cause.** The keep-alive ping waited behind the upload and broke the connection every 4 s. Since the fix of 4, the commit stayed at the head of its
lane until it was decided.

**Fix.** An overdue commit under the client's own name becomes an empty one with the same number, which shuts it out, and its upload is left. A stream
that broke in silence with much to send is followed by one on a connection of its own, whose ping gets four times as long. So a commit that must
arrive does.

**Test.** The two tests in `crates/server/tests/node/uploads.rs` gave up after 60 s without the fix. `stuck/rust-large-commit-blocks-all` exits 0,
after 9 s.

**What failed.** Counting the node's window updates as life was weighed by reading, and not built: they come only every third of a window or so. The
first version left an upload only on a connection of its own, which would have let one on the shared connection hold up the lane for as long as it
took.

**Cost.** On such a connection a silent death is noticed later: after 17 s at first, and 132 s at most. An unknown commit with the caller's identity
still holds up later ones until it has arrived. Speed was not measured.
