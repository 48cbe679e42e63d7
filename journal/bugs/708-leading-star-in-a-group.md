# 708. In a group, a pattern's leading star stops at a slash

Status: fixed
Found by: a tester of groups

**How it shows.** `expire` with `*:m:` leaves the key `a/b:m:1` in a group, and removes it in a plain store.

**Cause.** A star matches neither of the separators beside it, and a stored key's prefix ends in `/`.

**Fix.** A group refuses a leading star that is followed by anything but `/`. Any other pattern means what it does in a plain store.

**Test.** `crates/cli/tests/cli/groups.rs::groups_and_lanes_have_keys_of_their_own_and_shards_have_no_numbers`
