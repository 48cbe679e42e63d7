# 16. A scan's cursor replaced its bound

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** A prefix scan that was resumed from a made-up cursor gave other conversations' messages.

**Cause.** `Scan::resume` put the cursor in place of the bound. Every client's cursor goes through it.

**Fix.** The cursor can only narrow the range.

**Test.** `no_cursor_leads_out_of_a_scans_range` got a key of another prefix without the fix. `wrong/scan-cursor-leaves-its-range` exits 0.

**Cost.** One comparison for each resumed scan.
