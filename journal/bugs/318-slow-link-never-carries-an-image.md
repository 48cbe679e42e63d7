# 318. An image never arrived over a link of 4 Mbit/s

Status: fixed
Found by: the tester of the core

**How it showed.** Each fetch died after 4 to 10 s, and began again. In a minute the link carried 25 MiB, and the node kept none.

**Cause.** That of 58: the answers to a connection's pings waited behind its data, and timed out.

**Fix.** A fetch gives its source up when none of its connections has brought a byte for 4 s. Pings still go, so that an idle source is heard.

**Test.** The reproduction, which failed before: the node now keeps 13 of the first 23 MiB, the rest being files under way, and no fetch fails. At
2 Mbit/s none failed in a minute either. The project's copy ends after the 28 MiB that the link carries in a minute, and not by the clock.

That copy fails on f526b26: the link had carried 28 MiB, the node held none, and five fetches had failed.

Script in CI: stuck/slow-link-never-carries-an-image

**What failed.** Nothing was tried before this. With no pings at all, a dead source would have kept a node's vote from an election for a minute.

**Cost.** None. Eight requests of 512 KiB must still arrive within a minute, so a fetch needs about 1 Mbit/s.
