# 1520. Feeds of large commits take a gateway past its memory bound

Status: fixed
Found by: the gateway's own trial of its memory

**How it shows.** These are peaks on `--memory 64MiB`, one run each, from 35 to 51 MiB before the commits.

| Feeds | Commits | MiB |
|---|---|---|
| 100 that read nothing | 6 of 3 MB | 245 |
| 200 that read nothing | The same | 557 |
| 100 that read at once | The same | 381 |
| 100 that read nothing | 600 of 30 kB | 119 |

**Cause.** It was first blamed on feeds that go unread, but those that read take more. Each feed has its own stream from the node, and all are sent the same commit at one moment.
HTTP/2 holds up to 2 MiB of each stream, and tonic gathers each whole message, before the gateway sees a byte that it could count. So the excess is the number of feeds times a commit.

**Fix.** A gateway's feeds have a window of 64 KiB, and each batch takes its room at its length prefix, until its last value is dropped. One that finds none ends its feed as `overloaded`, since nothing in a gateway waits for room.
tonic shows no length, and keeps the buffer of a stream's largest message, so the client now reads that one stream's frames itself: `change_stream.rs`.

**Not chosen.** Counting each window of 2 MiB ahead would allow only 16 feeds on that budget. Feeds of one group could share a stream, which would also spare the node, but they start at different cursors.

**Cost.** A feed gets at most 64 KiB from each partition in a round trip. A snapshot's keys are still counted only once they have come.

**Test.** `promise/feeds-pass-the-gateways-memory` failed before the fix. Its 100 unread feeds now peak at 59 MiB, in one run.
