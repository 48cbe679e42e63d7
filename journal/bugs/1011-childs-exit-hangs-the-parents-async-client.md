# 1011. Childs exit hangs the parents async client

Status: fixed
Found by: the tester of the record

**How it showed.** A forked child called `sys.exit()` inside `asyncio.run`, and its parent's `AsyncClient` hung past its timeout.

**Cause.** The child turned the inherited loop once more, and took the parent's byte from the bell's pipe.

**Fix.** `Link._wake` does nothing in another process, as the listener of gevent already did.

**Test.** Its script, which CI runs.

**Cost.** One `getpid` for each wake-up.
