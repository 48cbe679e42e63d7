# 525. A network thread wrote the list of suspects

Status: fixed
Found by: a trace of the network threads' system calls

**How it showed.** A network thread whose read met damage created and wrote `suspects`, under a lock. On a hung disk that would stop all its connections.

**Cause.** Whoever reported damage also noted it, and left only the sync to a job.

**Fix.** A job at the next tick does both, and so does a close. A kill within that tenth of a second loses the note, and the next read or scrub finds the damage again.

**Test.** `damage::whoever_reports_damage_waits_for_no_file_and_a_close_still_notes_it` in the simulator's `store` suite fails without the fix.
