# A thousand callers' lone requests, above the transport

## The problem

With 1,000 clients, each message has one request. The two callers' threads of a four-core copy were full at 25,000 commits/s, while over a core was idle, and a follower's reads waited 21 ms for their barriers.
Each stream had a task that gathered its own reads, waited for its own barrier and prefetched for them alone, so all that was meant to be shared by a batch was paid by each read.
