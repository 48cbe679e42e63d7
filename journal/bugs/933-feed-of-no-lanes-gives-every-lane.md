# 933. A feed of no lanes gives every lane

Status: fixed
Found by: the tester of plain use

**How it showed.** `follow(cursor, lanes=[])` gave every lane of the group.

**Cause.** An empty list was the default, and means all to a node.

**Fix.** In Python and TypeScript, `lanes`, `shards` and `prefixes` are absent by default, and an empty list is `Invalid`. The Rust client documents that none means all.

**Test.** `wrong/feed-of-no-lanes-gives-every-lane` and its control hold. Both clients' tests of `watch` check an empty list.

**Cost.** A program that passes `()` or `[]` for all must leave it out, or pass `None`.
