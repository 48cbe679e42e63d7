# 156. Beside a Python feed, children of `subprocess.run(user=...)` crash

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** With grpcio 1.86.1, 120 to 149 of 500 children died of SIGABRT or SIGSEGV before their `exec`.

In 15 runs of the scripts of 99 and 100, which fork some thousand times each, the parent crashed once and hung once.

**Cause.** gRPC's own fork handlers start its threads in the child. Those that aborted said `ev_epoll1_linux.cc:1121 Check failed: next_worker->state
== KICKED`, after "Other threads are currently calling into gRPC". No code of the client runs there, and `subprocess` runs no Python hooks.

**Fix.** The client no longer uses grpcio ([python-client](../clients/python-client.md#one-core)). Nothing of it runs in a child that does not call it.

**Test.** `stuck/feed-crashes-subprocesses` holds, with 500 of 500 children, and so do the scripts of 99 and 100. `test_processes.py` also has children use and close their parent's client.

**What failed.** gRPC's settings, with 500 children each: `-event_engine_fork` left 95 crashes. `GRPC_POLL_STRATEGY=poll` left 1, and so did turning
off the event engine's client. `GRPC_ENABLE_FORK_SUPPORT=0` left none, but the finder saw it hang every new client in a forked child, which the manual
allows, and it would change gRPC for the whole process.
