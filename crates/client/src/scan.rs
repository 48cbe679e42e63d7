//! Scans of any length, at one root.
//!
//! Reads of a page each cost the node least, and do while the root stands still. Once it has moved, the
//! scan begins again as a stream, for which the node pins one.

use std::time::Duration;

use shardroot_wire::{Malformed, pb};
use tokio::time::Instant;
use tonic::Streaming;

use crate::route::{Backoff, Failure, Node};
use crate::{Answer, Error, Item, Page, Read, Reads, Result, Scan};

const PAGE_BYTES: usize = 1 << 20;

pub(crate) type Pinned = Streaming<pb::ScanResponse>;

/// Opens the stream.
pub(crate) async fn pin(node: Node, header: pb::Header, scan: Scan) -> Result<Pinned, Failure> {
    let request = pb::ScanRequest { header: Some(header), scan: Some(scan.into()) };
    Ok(node.rpc().scan_stream(request).await?.into_inner())
}

/// A stream that breaks is opened again, until `timeout` after the first did.
pub(crate) async fn at_one_root<R, P>(
    scan: Scan,
    timeout: Duration,
    read: impl Fn(Vec<Read>) -> R,
    pin: impl Fn(Scan) -> P,
) -> Result<Page>
where
    R: Future<Output = Result<Reads>>,
    P: Future<Output = Result<Pinned>>,
{
    let (mut whole, mut rest) = (Page::default(), Some(scan.clone()));
    let mut root = None;
    while let Some(left) = rest {
        let next = Scan { max_bytes: left.max_bytes.min(PAGE_BYTES), ..left.clone() };
        let Reads { head, mut answers } = read(vec![Read::Scan(next)]).await?;
        if *root.get_or_insert(head) != head {
            // Boxed, since its searches would make every scan's future many kilobytes.
            return Box::pin(pinned(&scan, timeout, &pin)).await;
        }
        let Some(Answer::Page(page)) = answers.pop() else { return Err(NO_PAGE.into()) };
        rest = add(&mut whole, page, left);
    }
    Ok(whole)
}

const NO_PAGE: Malformed = Malformed("a scan needs a page");

async fn pinned<P: Future<Output = Result<Pinned>>>(
    scan: &Scan,
    timeout: Duration,
    pin: impl Fn(Scan) -> P,
) -> Result<Page> {
    let (mut first_break, mut pause) = (None, Backoff::default());
    loop {
        let stream = pin(scan.clone()).await?;
        match gather(stream, scan.clone()).await {
            Err(Error::Unavailable(_))
                if first_break.get_or_insert_with(Instant::now).elapsed() < timeout =>
            {
                pause.wait().await;
            }
            whole => return whole,
        }
    }
}

async fn gather(mut stream: Streaming<pb::ScanResponse>, scan: Scan) -> Result<Page> {
    let (mut whole, mut rest) = (Page::default(), Some(scan));
    let cut_short = || Error::Unavailable("the scan ended early".into());
    stream.message().await?.ok_or_else(cut_short)?;
    while let Some(left) = rest {
        let reply = stream.message().await?.ok_or_else(cut_short)?;
        let pb::Page { entries, cursor } = reply.page.ok_or(NO_PAGE)?;
        rest = add(
            &mut whole,
            Page { entries: entries.into_iter().map(Item::from).collect(), cursor },
            left,
        );
    }
    Ok(whole)
}

/// Adds the first `page` of `left`, and gives what is then left.
fn add(whole: &mut Page, page: Page, left: Scan) -> Option<Scan> {
    let rest = left.after(&page);
    whole.entries.extend(page.entries);
    whole.cursor = page.cursor;
    rest
}
