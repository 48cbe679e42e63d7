# 1022. A dump hangs on a silent node

Status: fixed
Found by: the tester of the fixes of feeds

**How it showed.** `dump` ran on for ever once its node was paused.

**Cause.** A dump has a connection of its own, whose line is dropped once the dump has opened. Hyper then takes the connection for idle, and sends no ping.

**Fix.** `Line::dial_for_stream` pings also then, and closes the connection once no byte has come for the client's timeout. All dumps and snapshots use it.

**Test.** Its script, which CI runs.

**Cost.** One ping a second while a dump waits.

**Wrong guesses.** The finder proposed a ping's timeout alone. On a slow link its answer waits behind 2 MiB of the dump, so sound dumps would have failed.
