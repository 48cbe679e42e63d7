# 198. A node closes the connection of a caller whose tiny messages get ahead of it

Status: open
Found by: the tester of the clients

**How it showed.** With 300 other connections and a stall of 1 s, a `CommitStream` with one small commit in each message got `GOAWAY
too_many_data_frames` after about 1,000 of 10,000. Neither of the project's clients was seen to meet it.

**Cause.** h2 0.4.21 charges each unread frame under 256 bytes against half of the connection's window. A stream's window of frames under 128 bytes
passes that.

**Fix.** None.

**Test.** `promise/small-commits-lose-their-connection` still exits 1.

**What failed.** Two ways were weighed by reading h2 and hyper, and a third was built. h2 can be given a budget, but hyper 1.13.1 does not pass that
setting on, and there is no later release of either. Reading ahead does not help, since hyper opens the window for whatever is read. A window large enough for the smallest frames is about 70
times a stream's, which undoes the bound on a crowded node's memory. With a connection's window 64 times as large, the script held three times of three. But 40 connections with 32 commits of 1 MiB each, on a slow disk,
then took a node with `--memory 256MiB` to 425 MiB, past its bound of 384, against 232 MiB before. It was undone. A last look found hyper 1.13.1 and h2 0.4.21 still the newest.

Two more were weighed. Joining small frames as they leave the socket mends the script, but not frames that come one by one to a stalled store. Serving with h2 itself, without hyper,
should work: it can read ahead into one buffer and open the window only for what is used. That means our own pings and bodies, about 200 lines beside the code that decides when a root is returned. It was not built.

**Cost.** None.

Known issue: a gRPC client of your own that streams messages under 128 bytes can lose its connection, with its commits in flight unknown, when a node with many connections falls behind. Put several commits in each message, and resend as after any broken stream.

Expected to fail: promise/small-commits-lose-their-connection
