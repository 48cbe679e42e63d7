# 1118. A plain partition beside a pool takes its place over before the catalogue exists (1066 by another way)

Status: fixed
Found by: the tester of the fixes of recoveries

**How it showed.** As [1066](1066-restarted-restore-keeps-an-abandoned-time.md), for a plain partition beside a pool.

**Cause.** A node guessed from its own store whether a catalogue was to come.

**Fix.** The restore's intent records that.

**Test.** Script in CI: lose/plain-partition-beside-a-pool-keeps-an-abandoned-time

**Cost.** One field.
