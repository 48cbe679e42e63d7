# 1818. A client that hears nothing dials every node of the pool, again and again

Status: fixed
Found by: the tester of crowds

**Trigger.** A client's packets are lost for 20 s, while eight commits wait. The pool has 60 lone partitions.

**How it showed.** 2 of 2: about 290 dials, to all 60 nodes. With `refused`, where dials fail at once, 13,502 and 46,418 dials. The control, with the seeds in reach, dials eight nodes.

**Cause.** After 1 s, `Search::widen` in `crates/client/src/search.rs` turns to `Fleet::everyone`. `MOST_UNHEARD` does not bound that, since `weigh` counts a timeout or a refusal as heard. It then asks that address again within 500 ms, for as long as the search lasts. Each partition has its own search, and no address has a pause between dials.

**Fix.** All of a client's searches share one pause for each address that fails, one question at a time to it, and a budget of 20 questions a second. They try five other nodes of the map, and then one a second in all, at random and once each. Fetches of the map and polls keep to the same. In the script that is 100 dials to 28 nodes, and with `refused` 453 to 30.

**Test.** `a_client_that_is_cut_off_dials_at_a_fixed_rate_and_finds_its_way_back`, and those in `budget.rs`.

**Cost.** If a client's seeds and members are all gone, and one node in N of its map is left, it needs about N seconds to find one. While it waits for many dead nodes, one that comes back is noticed up to a second later for each 20 of them.
