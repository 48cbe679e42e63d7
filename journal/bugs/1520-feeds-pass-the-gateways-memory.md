# 1520. Feeds of large commits take a gateway past its memory bound

Status: open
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

**No fix was tried.** Counting each window ahead would allow only 16 feeds on that budget. The cure has two parts: a small window for a gateway's feeds, and taking room at a message's
length prefix, as a node does in `net/intake.rs`. Better still, feeds of one group could share a stream.

Expected to fail: promise/feeds-pass-the-gateways-memory
