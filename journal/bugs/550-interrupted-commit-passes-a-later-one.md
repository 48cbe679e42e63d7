# 550. An interrupted Python commit overwrote a later one

Status: fixed
Found by: the tester of the Python client on the Rust core

**How it showed.** Ctrl-C came while a large commit was being converted. Its condition failed, a later commit was saved, and a restart lost both replies. The first then ran again, over the later one.

**Cause.** Python raised as the native call returned, before the `try` that cancels. The handle was lost, so the core took the commit as still wanted.

**Fix.** A `Pending` is made first, the native call fills it, and a `with` block on it covers both the call and the wait, in both clients.

| Option | Verdict |
|---|---|
| A wider `try` | Not built: the handle can be lost before it is stored, and a second signal can end the handler |
| Cancel when the handle is dropped | Not built: a traceback keeps the frame alive |
| A native `__exit__` | Chosen. It runs no bytecode, so no signal's handler can cut it short |

**Test.** `test_an_exception_at_any_bytecode_cancels_the_commit` raises at each bytecode up to the wait, and keeps every traceback. The script is `lose/interrupted-commit-passes-a-later-one`.

**A limit.** A trace function can raise a second exception at the two bytecodes between a first one and `__exit__`, and so skip it. The test's first draft did. CPython runs no signal's handler there, so the test leaves those two out.
