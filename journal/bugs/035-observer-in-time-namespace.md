# 35. An observer in a time namespace called an old root fresh

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** With its boot clock 6 s behind the node's, an observer said fresh beside a paused replica, seconds after a later root was returned.

**Cause.** The watermark's time was on the node's clock, and was judged on the observer's.

**Fix.** Both sides correct it by `/proc/self/timens_offsets`, so the watermark has the machine's own boot time.

**Test.** `watermark::tests::a_time_namespace_is_read_as_the_kernel_prints_it` covers the parsing. Only the script shows the bug, and it now holds.

Script in CI: promise/observer-fresh-in-time-namespace

**Cost.** None. Inside a time namespace, a node and its observers must be of the same release.
