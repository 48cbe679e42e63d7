# 728. `--lane` is ignored beside `--groups`

Status: open
Found by: a tester who did not write the code

**How it shows.** With `--groups --lane public`, both print the keys of every lane.

**Cause.** clap drops `requires = "group"` when another flag conflicts with `--group`.

Expected to fail: wrong/lane-is-ignored-beside-groups
