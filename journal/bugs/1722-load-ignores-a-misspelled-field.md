# 1722. `load` ignores a misspelled field, and exits 0

Status: fixed
Found by: a trial as a new user

**How it showed.** `Lane`, `expires_after` and `age` were passed over, and the load exited 0.

**Cause.** Two parsers of a dump's lines each ignored unknown fields, so that they could pass a first line's.

**Fix.** One parser, `RawLine` in `json/dumped.rs`, serves groups and plain stores. A key's line has a closed list of fields, and a `lane` or `group` of `null` is refused, as in `apply`. A plain store also refuses `lane`, `group` and `expire_after`.

**Test.** `a_load_refuses_a_field_that_no_dump_has`.

**Cost.** An import whose lines carry fields of their own must drop them first. A key's line is still parsed once.
