//! Scans that are iterated to their end, a page at a time.

use futures_util::{Stream, TryStreamExt, stream};
use shardroot_wire::Malformed;

use crate::{Answer, Client, Error, GroupReader, Item, Read, Reads, Result, Scan};

const PAGE_ENTRIES: usize = 4096;
const PAGE_BYTES: usize = 1 << 20;

impl Client {
    /// Each entry of `scan`, up to its limit, with only a page of them in memory. Each page is from a
    /// root of its own, so a key that is there throughout comes once, and others may or may not.
    pub fn entries(&self, scan: Scan) -> impl Stream<Item = Result<Item>> + Send + use<> {
        let client = self.clone();
        all(scan, move |reads| client.read(reads))
    }
}

impl GroupReader {
    /// As [`Client::entries`].
    pub fn entries(&self, scan: Scan) -> impl Stream<Item = Result<Item>> + Send + use<> {
        let reader = self.clone();
        all(scan, move |reads| reader.read(reads))
    }
}

fn all<F: Future<Output = Result<Reads>>>(
    scan: Scan,
    read: impl Fn(Vec<Read>) -> F + Clone,
) -> impl Stream<Item = Result<Item>> {
    in_pages(scan, move |scan| page(scan, read.clone()))
}

/// The first entries of `scan`, and what is left of it.
pub(crate) async fn page<F: Future<Output = Result<Reads>>>(
    scan: Scan,
    read: impl FnOnce(Vec<Read>) -> F,
) -> Result<(Vec<Item>, Option<Scan>)> {
    let (limit, max_bytes) = (scan.limit.min(PAGE_ENTRIES), scan.max_bytes.min(PAGE_BYTES));
    match read(vec![Read::Scan(Scan { limit, max_bytes, ..scan.clone() })]).await?.answers.pop() {
        Some(Answer::Page(page)) => {
            let rest = scan.after(&page);
            Ok((page.entries, rest))
        }
        _ => Err(Malformed("a scan needs a page").into()),
    }
}

/// All that `page` gives, from `first` on, until it names no next place.
pub(crate) fn in_pages<T, P, F: Future<Output = Result<(Vec<T>, Option<P>)>>>(
    first: P,
    page: impl Fn(P) -> F,
) -> impl Stream<Item = Result<T>> {
    let next = move |place: Option<P>| {
        let page = place.map(&page);
        async {
            let Some(page) = page else { return Ok::<_, Error>(None) };
            let (items, rest) = page.await?;
            Ok(Some((stream::iter(items.into_iter().map(Ok)), rest)))
        }
    };
    stream::try_unfold(Some(first), next).try_flatten()
}
