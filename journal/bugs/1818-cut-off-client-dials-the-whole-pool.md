# 1818. A client that hears nothing dials every node of the pool, again and again

Status: open
Found by: the tester of crowds

**Trigger.** A client's packets are lost for 20 s, while eight commits wait. The pool has 60 lone partitions.

**How it showed.** 2 of 2: about 290 dials, to all 60 nodes. With `refused`, where dials fail at once, 13,502 and 46,418 dials. The control, with the seeds in reach, dials eight nodes.

**Cause.** After 1 s, `Search::widen` in `crates/client/src/search.rs` turns to `Fleet::everyone`. `MOST_UNHEARD` does not bound that, since `weigh` counts a timeout or a refusal as heard. It then asks that address again within 500 ms, for as long as the search lasts. Each partition has its own search, and no address has a pause between dials.

**Fix** (not tried). Let one task for each client look for a way in, at one new address a second. Give each address a growing pause that all searches share.

**Elsewhere.** `Fleet::everyone` copies every address at each step. The seeker has this bound, but its questions start such searches.

**Test.** `promise/cut-off-client-dials-the-whole-pool`, which is expected to fail.
