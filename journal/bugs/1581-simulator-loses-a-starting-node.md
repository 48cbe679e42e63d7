# 1581. The simulator panics when a storm stops a node that is only starting

Status: fixed
Found by: a short storm of the takeover

**Cause.** The world sent a real SIGTERM, and expected the guest to handle it after its next answer. A node that has only just started has no handler, so Linux ended it at once, and the world answered a call that was gone.
The trace showed the storm's three requests to stop a node just after that node's first calls. The product was not at fault.

**Fix.** The world ends such a guest itself. The test had been moved to the next seed, and now runs both. That seed's course had already changed with other code, so the fix was not seen to mend the very run that failed.
