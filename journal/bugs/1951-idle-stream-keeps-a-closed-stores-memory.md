# 1951. An idle commit stream kept a closed store's memory and deleted files

Status: fixed
Found by: the tester of the network path, in unreleased code

**How it showed.** A client committed once, and then only read. The leader reopened its store for a repair, and then took 700 MiB with `--memory 512MiB`.

**Cause.** A commit stream held its store until its next message. That was 5 s at most, until clients began to keep idle streams. A plain gRPC caller could always have done it.

**Fix.** A stream holds the store only while it has a message. It knows its first one again by the fence, and by a weak handle.

**Test.** The script `promise/idle-stream-keeps-a-closed-stores-memory`. CI runs it on cores of its own.

**Cost.** One more clone of the store's handle for each message, which was not timed by itself.
