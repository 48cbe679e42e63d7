# 198. A node closes the connection of a caller whose tiny messages get ahead of it

Status: fixed
Found by: the tester of the clients

**How it showed.** With 300 other connections and a stall of 1 s, a `CommitStream` with one small commit in each message got `GOAWAY
too_many_data_frames` after about 1,000 of 10,000. Neither of the project's clients was seen to meet it.

**Cause.** h2 0.4.21 charges each unread frame under 256 bytes against half of the connection's window. A stream's window of frames under 128 bytes
passes that.

**Fix.** The node serves with h2 itself (`net/http2.rs`). Frames leave h2 at once and small ones are joined, while the window opens only for what a call has taken (`inflow.rs`).
One read of the socket can have thousands of frames, so h2 gets 48 small ones at a time (`paced.rs`). A larger budget in place of that would cost about 256 bytes for each frame.

**Test.** `connections::a_burst_of_the_smallest_messages_keeps_its_connection` sends one byte in each frame. `promise/small-commits-lose-their-connection` and its control hold.

**What failed.** Two ways were weighed by reading h2 and hyper, and a third was built. h2 can be given a budget, but hyper 1.13.1 does not pass that
setting on, and there is no later release of either. Reading ahead does not help, since hyper opens the window for whatever is read. A window large enough for the smallest frames is about 70
times a stream's, which undoes the bound on a crowded node's memory. With a connection's window 64 times as large, the script held three times of three. But 40 connections with 32 commits of 1 MiB each, on a slow disk,
then took a node with `--memory 256MiB` to 425 MiB, past its bound of 384, against 232 MiB before. It was undone. A last look found hyper 1.13.1 and h2 0.4.21 still the newest.

Joining small frames as they leave the socket was weighed too. It mends the script, but not frames that come one by one to a stalled store.

**Cost.** About 350 lines, with our own pings, and a few allocations for each call.
A caller that falls silent is closed after 40 to 50 s, where hyper took 50. At 25,000 commits a second on a loaded machine, two runs of each showed no change in memory, and none in latency beyond the noise.
