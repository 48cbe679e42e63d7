# Replacing a lost leader sooner

**This change has not landed.** It is [failover.patch](failover.patch), with its tests and its lines of the manual, and it waits for 100,000 storms.

## The problem

Every loss of a leader cost an election timeout of 500 ms, and up to 75 ms more for a follower's turn. That held even when the leader's process had died,
and its kernel had closed every connection at once.

## Options

| Question | Chosen | Why not the other |
|---|---|---|
| Which close is evidence | The last link from that address | A live leader drops its link for entries when it dials again, to both followers at once on a slow network |
| What the evidence does | It only ends the follower's loyalty. The poll still needs a quorum | An election on one node's word would let one bad cable depose a leader |
| How long a silence | Twice the longest gap of the last minute, and 50 ms: from 250 to 500 ms | A fixed 250 ms is under two heartbeats and one retransmission. Faster heartbeats cost every idle partition |
| Who goes first | Turns of 2 ms. One that is polled by a shorter log polls at once, and one that grants a poll waits 50 ms | Turns of 50 ms were most of the wait. With short ones alone, a poll that came before the other had seen the close was lost for 100 ms |

A follower's own stalls do not count as gaps. It now looks up 125 ms after a heartbeat, not 300, since it could not otherwise tell a pause of all three from its leader's silence.

The model has no timers, and already lets any node bid at any time, so it needed no change. In the storms a kill now closes connections, through the
same lossy network, and a power loss does not. After one blow in four, a live leader's connections are reset.
