# Crowds that suspect a slow leader

## The problem

[Held searches](held-searches.md) ended the polling, but each slow request still made one search. A busy client shares that among hundreds of requests. A crowd's client has one request every few seconds, and shares it with none.
An earlier round saw 10,000 clients never recover from a pause, and blamed its load generator. That was wrong: see [bug 1998](../bugs/1998-a-crowds-searches-keep-its-leader-slow.md).

Half a second of packets, two seconds after a pause, had 45,000 against the usual 8,400. Of those, 3,900 began a gRPC call, two thirds of them at the followers, and 940 carried commits. 1,400 connections were new.

## Options

| Option | Verdict |
|---|---|
| Wait longer before any search, the larger the crowd | Not built. Every silent leader would be left a second later, and waits beyond that would still feed on themselves |
| Let only a random few search | Not built. The others would learn of a real successor only from their pings, after 4 s |
| **Get used to longer false alarms, the larger the crowd** | Chosen. A first silence is suspected as soon as before. Each client then searches about once in a slow spell |

The longest false alarm used to be forgotten after 10 s, however many shorter ones followed, so by reading a third of such a client's requests searched even under 400 ms. It now fades instead.
The question whether a leader still leads, which a commit asks after 5 idle seconds, waits as long. The three changes were not timed apart.

## Figures

`stuck/crowd-never-recovers-from-a-pause all clients=10000 rate=3600 cores=2`, with a debug build on four cores of a crowded machine, whose speed varied from run to run.

| Build | Seconds after the pause until the polite client's median was under 50 ms |
|---|---|
| Before | 7, never, never, 4 |
| After | 4, 6, 8 |

"Never" is to the run's end, 14 to 16 s later, with waits that had not fallen. So few runs show no gain in the usual recovery, only that none stayed down.

## What is left

The first search is still dear: each client dials both followers, which is 20,000 connections. That is why recovery takes seconds.
