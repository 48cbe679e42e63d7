# The log, and callers that say nothing

## The log

A node whose standard error was full or closed aborted: the logging library reports a failed write with `eprintln!`, which
panics. Turning that off leaves the worse case, a pipe that nobody reads, where whichever thread logs next stops for good.

| Option (only the last was built) | Why not |
|---|---|
| Make the descriptor non-blocking | The flag is shared with every process that has it open, such as the shell, and does nothing for a file on a hung disk |
| A library's non-blocking writer | Repeats, the report of lost lines, the panic hook and the last error would still need code of ours, around a second queue |
| **One thread behind a 1 MiB queue** | Chosen |

The kind had more members than the log: the ready line on standard output, the final error, the panic hook, and SIGXFSZ from a
log at the limit on a file's size. `crates/cli/tests/cli/logs.rs` runs six broken destinations.

Repeats are told apart by their text without its digits, not by the place that logs them. One place logs many errors, and a
flood of one must not hide the only line of another. The price is that lines which are queued at a SIGKILL are lost.

## Silent connections

The node waited ten seconds for a plain socket to be readable, which did not close silent ones, and one byte would have passed it
anyway. HTTP/2 then waits for its preface without a limit, and pings only afterwards. The node now reads the preface and the
first settings itself. A caller that fell silent after those was closed by the pings in 50.0 s.

Reading the settings also answers whether a connection is a peer's, which must be known before its windows are fixed. Without
TLS a link that reconnected beside a crowd got a client's share. Its address would not tell, as clients may share a host, and a
preamble of our own would cut off nodes on an older build. So a peer asks for a stream window one byte larger than a client's.
A client's window is still fixed when it connects: hyper cannot change it later.
