# Threads for callers, and where a read is answered

## The problem

One thread drove Raft, and also read, decoded and answered every caller. The [study](../patches/cpu-study.patch) found it 89% busy on a leader at 100,000 commits/s. In `crowd` and `rush` it took 30 to 35 µs a commit while the four cores were 40% busy, so a burst had one core.
And each batch of more than four gets changed threads twice, to wait in the [read threads' queue](latest-pages.md) behind scans.

## Options

| Option | Verdict |
|---|---|
| More workers in one runtime | [Tried before](../commits/four-cores.md): a third more CPU, and Raft still queues behind callers |
| Move a busy connection to a second runtime, as single calls were | Its socket stayed with the first one, so each event woke both threads, and its open streams stayed behind |
| The callers' thread answers every read, as in the study | It must then wait for disks and long scans, or have a ring of its own and turns between callers |
| **A connection belongs to one thread, which answers what is at hand** | Chosen |

There is one such thread for two cores, and none on one core. A connection starts there, so TLS's handshakes do too, and a peer's moves to Raft's thread after its greeting. The socket moves with it, as a duplicate descriptor.
A connection's single calls now share one core, where a large machine spread them.

Up to 64 queries that share a barrier are tried on that thread: gets that need no file, and kept pages. Only the others go to the read threads, so a deep page or a stretch of deleted keys delays none of those.
Under overload batches grow past 64, and then all go to the read threads, where callers take turns and commits keep their core.

## Swamped followers

Clients took reads to the leader once both followers needed 50 ms. That is right when the followers are sick, and wrong when reads have made them slow: the leader then took 3.3 µs a commit more, and commits slowed.
A client cannot tell the two apart, since both make a backlog. So a reply now says when its queries waited 10 ms for a read thread. For half a second the client then neither chooses, probes nor hedges to the leader for that follower, and sheds as it always did.
A follower that then stops is hedged to the other follower at once, and to the leader after that half second. Release 0.5.0 never says so, and ignores it.
