//! Reads all of a scan, though one read of a store ends at 32 MiB.

use shardroot_store::{Answer, Error, Item, Page, Read, Reads, Result, Scan, Store};

/// How often a scan of several pages is read, before it counts as changing too fast.
const TRIES: usize = 8;

/// Each entry as it was at some time during the call.
pub(crate) fn entries(store: &Store, scan: Scan) -> Result<Vec<Item>> {
    let (mut all, mut rest) = (Vec::new(), Some(scan));
    while let Some(scan) = rest {
        let Page { entries, cursor } = store.scan(scan.clone())?;
        all.extend(entries);
        rest = cursor.map(|cursor| scan.resume(cursor));
    }
    Ok(all)
}

/// One page with no cursor, at one root. Several pages are read until they come out the same twice.
pub fn read_whole(store: &Store, scan: Scan) -> Result<Reads> {
    let mut before = None;
    for _ in 0..TRIES {
        let mut found = store.read(&[Read::Scan(scan.clone())])?;
        let [Answer::Page(page)] = &mut found.answers[..] else {
            unreachable!("a scan gives a page")
        };
        let Some(cursor) = page.cursor.take() else { return Ok(found) };
        page.entries.extend(entries(store, scan.clone().resume(cursor))?);
        if before.replace(page.entries.clone()).as_ref() == Some(&page.entries) {
            return Ok(found);
        }
    }
    Err(Error::Unavailable("the records changed each time that they were read".into()))
}
