# 728. `--lane` is ignored beside `--groups`

Status: fixed
Found by: a tester who did not write the code

**How it shows.** With `--groups --lane public`, both print the keys of every lane.

**Cause.** clap drops `requires = "group"` when another flag conflicts with `--group`.

**Fix.** The command checks that itself, as it does for `watch --snapshot` and for grants in `certs`.

**Test.** `wrong/lane-is-ignored-beside-groups`
