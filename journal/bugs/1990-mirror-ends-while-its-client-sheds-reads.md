# 1990. A group's mirror ends at once if its client is shedding reads

Status: fixed
Found by: the tester of the clients

**Trigger.** A link is slow for a few seconds under reads, and the service starts a mirror of a chat meanwhile.

**How it showed.** 2 of 2: 8 of 12 mirrors raise `Overloaded` within 10 ms, while all 600 gets are retried and succeed. The control holds. 0.6.0 has it too.

**Cause.** By reading. `Nodes::partitions` in `crates/client/src/groups/feed.rs` calls `locate`, which is a read on the shed lane. `Mirror::next` waits only for `Unavailable`, and `Request::Next` in `hosted/requests.rs` has no retry, as `Hosted::read` has.

**Fix.** `locate` waits out an overload until the client's timeout. Feeds, mirrors and identities of a group begin with it.

**Test.** `a_locate_waits_out_a_full_queue_of_reads`.

**Cost.** None.
