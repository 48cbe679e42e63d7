# 549. A proxy's status made the Rust client call a saved commit unsaved

Status: fixed
Found by: comparing the Rust client with the Python one that it replaced

**How it showed.** A proxy passed a commit on, and then ended the stream as `FAILED_PRECONDITION` or `UNAUTHENTICATED`. The commit was saved, and its caller was told that it was not.

**Cause.** The client took any such status for a node's word that it had run nothing more of the stream.

**Fix.** It believes that only with the trailer `shardroot-error`, as the manual asks of every client, or of `PERMISSION_DENIED`, which a node gives before it reads a stream.

**Test.** `test_a_status_without_the_trailer_is_no_verdict` failed for those two.
