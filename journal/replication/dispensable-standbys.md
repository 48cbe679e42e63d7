# Renewing a lease without one standby

## The problem

A lease was renewed by every member or by the catalogue, since any member may be the survivor of a forced recovery. With standbys that is six nodes, and the lease lasts 10 s. So one dead standby beside a catalogue that was down stopped three sound voters (`bugs/1785`).

A takeover has two survivors, so the echoes of all members but one would do. But `force-recover` can go on from one node, whose log may be old. It must then know that it may have been left out.

## Options

| Option | Verdict |
|---|---|
| Leave out any one standby, and refuse a lone survivor whose log calls it a standby | Unsafe. A voter that was cut off before a switch has a log in which it still votes |
| Refuse every lone survivor | It takes the ordinary recovery without `--off` away from clusters with standbys |
| Refuse a lone survivor that the catalogue's list does not name | Not enough. A switch, or the removal of its fellow, can come between its reading of the list and its own offer |
| Have the catalogue check that as it takes the offer | Not built. The list would need a new field, and the catalogue the new release |
| A leader remembers which standbys know their part | Its heir would not, and a standby that had been dead for a day would count again |
| **The log records which standbys know their part** | Chosen |

A standby becomes *dispensable* once the catalogue has a list that does not name it and has every removal, and one start of it has since echoed, and has the membership on its disk.
That start's log says that it only stands by. Any later start, on whatever disk, reads a list that does not name it. Either way it refuses to go on alone without `--off`, and takes no removed node for its fellow.
A switch, a removal or a recovery empties the set. It is used only once the partition's floor is level 6, and lies where 0.6.0 does not look.

## What it costs

- Three more entries after `region add`, a switch or a removal.
- With standbys, `force-recover` from one node that has no vote needs `--off`.
- A standby that was already dead at a removal or a switch is not dispensable until it returns.

## Two standbys, or the whole region

The tester also proposed that the catalogue drop dead standbys from the lease. That was not built, since it would break the takeover.
To home, the loss of the standby region and then of the catalogue looks just like its own links failing one after the other. In the second case the standbys and the catalogue may take over with no word that home is off, which is safe only because home stops.
