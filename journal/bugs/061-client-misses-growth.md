# 61. Clients of a one-node partition missed its growth

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Idle or reading clients knew only the first node when it died.

**Cause.** Neither client asked a lone node who the members were, and Rust's streams went by the members at their start.

**Fix.** Both ask a lone node too, and streams go by the latest word.

**Test.** `an_idle_client_of_one_node_learns_that_it_has_grown` and its Python twin failed without the fix, since the client never asked.
`stuck/client-misses-growth` exits 0.

**Cost.** One `Locate` every second or two from each client of a lone node.
