# 1859. A Rust mirror or dump of some lanes lacked the lane with no name

Status: fixed
Found by: the tester of the clients

**How it showed.** After `acme.lane("")` and `acme.lane("c/9")`, a mirror and a dump each gave one key of two, with no error.

**Cause.** `Group::lane` gave 0 for the empty name and did not list it. Feeds and dumps go by the list.

**Fix.** It lists that lane too, and still gives 0. The bindings, the commands and the feeds' own events number their lanes as before, so no message of theirs changes.

**Test.** `a_dump_and_a_mirror_have_the_lane_with_no_name_as_any_other` in `crates/cli/tests/cli/groups/rust.rs`. It takes the place of the script, which had to compile a program.

**Cost.** A Rust `Group` on which only `lane("")` was called now stands for that lane in a feed or dump, and no longer for all.
