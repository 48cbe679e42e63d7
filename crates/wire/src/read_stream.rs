//! The messages of a stream of reads, as a node takes and gives them.
//!
//! The generated types would build a tree of small allocations for each query and each answer, and
//! measure every entry once for each level above it. These read and write the same bytes directly.

mod usual;

use prost::Message;
use prost::bytes::Buf;
use prost::encoding::{
    DecodeContext, WireType, decode_key, decode_varint, encoded_len_varint, message, skip_field,
};
use shardroot_types::{Answer, Bytes, Head, Item, Page, Reads};
use tonic::Status;

use crate::codec::{check_parts, count_parts, malformed};
use crate::pb;

const HEADER_FIELD: u32 = 1;
const QUERIES_FIELD: u32 = 2;
/// A query of more parts than this is *wide*: decoded, it takes memory that is worth counting.
const WIDE: usize = 1024;

/// Some of a [`pb::ReadBatch`]'s queries, still encoded.
#[derive(Clone)]
pub struct EncodedQueries {
    /// Whole fields of the batch.
    fields: Bytes,
    count: usize,
    /// Its parts, if it is one wide query.
    wide: Option<usize>,
}

#[derive(Message)]
struct Tagged {
    #[prost(uint64, tag = 1)]
    tag: u64,
}

/// How many parts an encoded query or single read has, if that makes it wide.
pub fn wide_parts(query: &[u8]) -> Result<Option<usize>, Status> {
    // A part takes at least two bytes.
    if query.len() <= 2 * WIDE {
        return Ok(None);
    }
    Ok(Some(count_parts(query, 1).map_err(malformed)?).filter(|parts| *parts > WIDE))
}

/// The header of an encoded [`pb::ReadBatch`]. Its queries go to `groups`, at most `most` in each.
/// A wide one gets a group of its own.
pub fn split_read_batch(
    batch: &Bytes,
    most: usize,
    groups: &mut Vec<EncodedQueries>,
) -> Result<pb::Header, Status> {
    check_parts(batch)?;
    let (mut header, mut rest) = (pb::Header::default(), &batch[..]);
    while !rest.is_empty() {
        let (start, mut count, mut wide) = (batch.len() - rest.len(), 0, None);
        while count < most && wide.is_none() && !rest.is_empty() {
            let before = rest;
            let (field, kind) = decode_key(&mut rest).map_err(malformed)?;
            let inner = rest;
            match field {
                HEADER_FIELD => message::merge(kind, &mut header, &mut rest, <_>::default()),
                _ => skip_field(kind, field, &mut rest, DecodeContext::default()),
            }
            .map_err(malformed)?;
            let mut inner = &inner[..inner.len() - rest.len()];
            if field == QUERIES_FIELD && inner.len() > 2 * WIDE {
                decode_varint(&mut inner).map_err(malformed)?;
                wide = wide_parts(inner)?;
            }
            if wide.is_some() && count > 0 {
                (rest, wide) = (before, None);
                break;
            }
            count += usize::from(field == QUERIES_FIELD);
        }
        let fields = batch.slice(start..batch.len() - rest.len());
        groups.push(EncodedQueries { fields, count, wide });
    }
    Ok(header)
}

impl EncodedQueries {
    /// How many queries it began with.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Its parts, if it is one [wide](wide_parts) query.
    pub fn wide(&self) -> Option<usize> {
        self.wide
    }

    /// The tag of its last query, with none of its reads decoded.
    pub fn last_tag(&self) -> Result<u64, Status> {
        let (mut rest, mut tagged) = (&self.fields[..], Tagged::default());
        while !rest.is_empty() {
            match decode_key(&mut rest).map_err(malformed)? {
                (QUERIES_FIELD, kind) => {
                    message::merge(kind, &mut tagged, &mut rest, <_>::default())
                }
                (field, kind) => skip_field(kind, field, &mut rest, <_>::default()),
            }
            .map_err(malformed)?;
        }
        Ok(tagged.tag)
    }

    /// The size of those that are left.
    pub fn bytes(&self) -> usize {
        self.fields.len()
    }

    /// Each of those that are left, by itself.
    pub fn singly(&self) -> impl Iterator<Item = Self> + use<> {
        let mut each = Vec::with_capacity(self.count);
        split_read_batch(&self.fields, 1, &mut each).expect("these fields were split before");
        each.into_iter().filter(|it| it.count > 0)
    }

    /// Decodes the next query over `query`, whose allocation is used again. False at the end.
    pub fn next_into(&mut self, query: &mut pb::Query) -> Result<bool, Status> {
        if let Some(len) = usual::decode(&self.fields, query) {
            self.fields.advance(len);
            return Ok(true);
        }
        while !self.fields.is_empty() {
            let (field, kind) = decode_key(&mut self.fields).map_err(malformed)?;
            if field == QUERIES_FIELD {
                query.clear();
                message::merge(kind, query, &mut self.fields, <_>::default()).map_err(malformed)?;
                return Ok(true);
            }
            skip_field(kind, field, &mut self.fields, <_>::default()).map_err(malformed)?;
        }
        Ok(false)
    }
}

/// The size of the [`pb::ReadResponse`] that [`put_response`] writes.
pub fn response_len(reads: &Reads) -> usize {
    let answers = reads.answers.iter().map(|answer| nested_len(nested_len(answer_len(answer))));
    nested_len(head_len(&reads.head)) + answers.sum::<usize>()
}

/// Starts a reply of a [`pb::AnswerBatch`]. A response of `response_len` bytes must follow.
pub fn start_reply(out: &mut Vec<u8>, tag: u64, response_len: usize) {
    out.reserve(nested_len(number_len(tag) + nested_len(response_len)));
    start_nested(out, 1, number_len(tag) + nested_len(response_len));
    put_number(out, 1, tag);
    start_nested(out, 2, response_len);
}

/// Appends a whole reply that says why query `tag` failed.
pub fn put_failure(out: &mut Vec<u8>, tag: u64, status: Status) {
    let result = Some(pb::reply::Result::Failure(status.into()));
    message::encode(1, &pb::Reply { tag, result }, out);
}

/// Appends [`pb::AnswerBatch::reached`].
pub fn put_reached(out: &mut Vec<u8>, reached: &pb::Waypoint) {
    message::encode(12, reached, out);
}

/// Sets [`pb::AnswerBatch::is_swamped`].
pub fn put_swamped(out: &mut Vec<u8>) {
    put_number(out, 2, 1);
}

/// Appends a whole reply to a query of one get, which found `value`.
pub fn put_value_reply(out: &mut Vec<u8>, tag: u64, head: &Head, value: &[u8], version: u64) {
    let len = value_len(value, version);
    start_reply(out, tag, nested_len(head_len(head)) + nested_len(nested_len(len)));
    put_head(out, head);
    start_nested(out, 2, nested_len(len));
    start_nested(out, 1, len);
    put_value(out, value, version);
}

/// Appends a whole reply to a query of one scan. Its keys and its `cursor` all follow `prefix`.
pub fn put_page_reply<'a>(
    out: &mut Vec<u8>,
    (tag, head): (u64, &Head),
    prefix: &[u8],
    entries: impl Iterator<Item = (&'a [u8], &'a [u8], u64)> + Clone,
    cursor: Option<&[u8]>,
) {
    let len = page_len(prefix, entries.clone(), cursor);
    start_reply(out, tag, nested_len(head_len(head)) + nested_len(nested_len(len)));
    put_head(out, head);
    start_nested(out, 2, nested_len(len));
    start_nested(out, 2, len);
    put_page(out, prefix, entries, cursor);
}

/// Appends `reads` as a [`pb::ReadResponse`].
pub fn put_response(out: &mut Vec<u8>, Reads { head, answers }: Reads) {
    put_head(out, &head);
    for answer in answers {
        let len = answer_len(&answer);
        start_nested(out, 2, nested_len(len));
        start_nested(out, if let Answer::Value(_) = answer { 1 } else { 2 }, len);
        put_answer(out, answer);
    }
}

/// Appends the one answer in `reads` as a [`pb::GetResponse`] or a [`pb::ScanResponse`].
pub fn put_lone_response(out: &mut Vec<u8>, Reads { head, answers }: Reads) {
    put_head(out, &head);
    for answer in answers {
        start_nested(out, 2, answer_len(&answer));
        put_answer(out, answer);
    }
}

/// Each value is freed once it is copied, so that a large answer is never in memory twice.
fn put_answer(out: &mut Vec<u8>, answer: Answer) {
    match answer {
        Answer::Value(found) => found.iter().for_each(|it| put_value(out, &it.value, it.version)),
        Answer::Page(Page { entries, cursor }) => {
            for item in entries {
                put_page(out, &[], [fields(&item)].into_iter(), None);
            }
            put_page(out, &[], [].into_iter(), cursor.as_deref());
        }
    }
}

fn fields(item: &Item) -> (&[u8], &[u8], u64) {
    (&item.key, &item.value, item.version)
}

fn put_page<'a>(
    out: &mut Vec<u8>,
    prefix: &[u8],
    entries: impl Iterator<Item = (&'a [u8], &'a [u8], u64)>,
    cursor: Option<&[u8]>,
) {
    let put_joined = |out: &mut Vec<u8>, field, suffix: &[u8]| {
        start_nested(out, field, prefix.len() + suffix.len());
        out.extend_from_slice(prefix);
        out.extend_from_slice(suffix);
    };
    for (suffix, value, version) in entries {
        start_nested(out, 1, item_len(prefix, (suffix, value, version)));
        put_joined(out, 1, suffix);
        put_bytes(out, 2, value);
        put_number(out, 3, version);
    }
    cursor.into_iter().for_each(|cursor| put_joined(out, 2, cursor));
}

fn put_head(out: &mut Vec<u8>, head: &Head) {
    start_nested(out, 1, head_len(head));
    put_number(out, 1, head.seq);
    put_bytes(out, 2, &head.root.0);
}

fn put_value(out: &mut Vec<u8>, value: &[u8], version: u64) {
    put_bytes(out, 1, value);
    put_number(out, 2, version);
}

fn value_len(value: &[u8], version: u64) -> usize {
    nested_len(value.len()) + number_len(version)
}

fn head_len(head: &Head) -> usize {
    number_len(head.seq) + nested_len(head.root.0.len())
}

/// The size of a [`pb::Value`] or a [`pb::Page`].
fn answer_len(answer: &Answer) -> usize {
    match answer {
        Answer::Value(None) => 0,
        Answer::Value(Some(found)) => value_len(&found.value, found.version),
        Answer::Page(Page { entries, cursor }) => {
            page_len(&[], entries.iter().map(fields), cursor.as_deref())
        }
    }
}

fn page_len<'a>(
    prefix: &[u8],
    entries: impl Iterator<Item = (&'a [u8], &'a [u8], u64)>,
    cursor: Option<&[u8]>,
) -> usize {
    let cursor = cursor.map_or(0, |cursor| nested_len(prefix.len() + cursor.len()));
    entries.map(|item| nested_len(item_len(prefix, item))).sum::<usize>() + cursor
}

fn item_len(prefix: &[u8], (suffix, value, version): (&[u8], &[u8], u64)) -> usize {
    nested_len(prefix.len() + suffix.len()) + value_len(value, version)
}

/// Every field here has a number below 16, and so a key of one byte.
fn number_len(number: u64) -> usize {
    1 + encoded_len_varint(number)
}

fn nested_len(len: usize) -> usize {
    number_len(len as u64) + len
}

/// prost's own goes through `BufMut` for each byte.
fn put_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put_key(out: &mut Vec<u8>, field: u8, kind: WireType) {
    out.push(field << 3 | kind as u8);
}

fn put_number(out: &mut Vec<u8>, field: u8, number: u64) {
    put_key(out, field, WireType::Varint);
    put_varint(out, number);
}

fn start_nested(out: &mut Vec<u8>, field: u8, len: usize) {
    put_key(out, field, WireType::LengthDelimited);
    put_varint(out, len as u64);
}

fn put_bytes(out: &mut Vec<u8>, field: u8, bytes: &[u8]) {
    start_nested(out, field, bytes.len());
    out.extend_from_slice(bytes);
}

#[cfg(test)]
mod tests {
    use shardroot_types::{Read, Root, Scan, Versioned};

    use super::*;

    /// On both sides of each length of varint.
    const SIZES: [usize; 6] = [0, 1, 127, 128, 16_383, 16_384];

    #[test]
    fn the_generated_code_reads_what_is_written_here() {
        let bytes = |len| Bytes::from(vec![7; len]);
        let item = |len| Item { key: bytes(len % 200), value: bytes(len), version: len as u64 };
        let mut answers = vec![Answer::Value(None), Answer::Page(Page::default())];
        for len in SIZES {
            answers.push(Answer::Value(Some(Versioned { value: bytes(len), version: u64::MAX })));
            let (entries, cursor) = (SIZES.map(item).into(), Some(bytes(len)));
            answers.push(Answer::Page(Page { entries, cursor }));
        }

        let (mut out, mut replies) = (Vec::new(), Vec::new());
        for count in 0..=answers.len() {
            let tag = (count as u64) << (4 * count);
            let head = Head { seq: tag, root: Root([count as u8; 32]) };
            let reads = Reads { head, answers: answers[..count].to_vec() };
            start_reply(&mut out, tag, response_len(&reads));
            put_response(&mut out, reads.clone());
            replies.push((tag, pb::reply::Result::Response(reads.into())));
        }
        for (tag, value) in (0..).zip(SIZES.map(bytes)) {
            let head = Head { seq: tag, root: Root([1; 32]) };
            put_value_reply(&mut out, tag, &head, &value, 300);
            let answers = vec![Answer::Value(Some(Versioned { value, version: 300 }))];
            replies.push((tag, pb::reply::Result::Response(Reads { head, answers }.into())));
        }
        for cursor in [None, Some(&b"c"[..])] {
            let (head, items) = (Head { seq: 1, root: Root([1; 32]) }, SIZES.map(item));
            put_page_reply(&mut out, (8, &head), b"p/", items.iter().map(fields), cursor);
            let whole = |suffix: &[u8]| Bytes::from([b"p/", suffix].concat());
            let entries = items.map(|it| Item { key: whole(&it.key), ..it }).into();
            let answers = vec![Answer::Page(Page { entries, cursor: cursor.map(whole) })];
            replies.push((8, pb::reply::Result::Response(Reads { head, answers }.into())));
        }
        put_failure(&mut out, 9, Status::not_found("why"));
        replies.push((9, pb::reply::Result::Failure(Status::not_found("why").into())));

        put_swamped(&mut out);
        let decoded = pb::AnswerBatch::decode(&out[..]).unwrap();
        assert!(decoded.is_swamped);
        assert!(decoded.replies.into_iter().map(|it| (it.tag, it.result.unwrap())).eq(replies));
    }

    #[test]
    fn a_wide_query_gets_a_group_of_its_own_and_a_merely_long_one_does_not() {
        let get = |len| pb::Read::from(Read::Get { shard: 0, key: vec![7; len].into() });
        let shapes = [(1, 1), (WIDE, 4), (WIDE + 1, 1), (2 * WIDE, 1), (1, 4000), (1, 1)];
        let query =
            |(tag, (reads, len))| pb::Query { tag, reads: vec![get(len); reads], group: None };
        let batch = pb::ReadBatch { header: None, queries: (0..).zip(shapes).map(query).collect() };
        let mut groups = Vec::new();
        split_read_batch(&batch.encode_to_vec().into(), 64, &mut groups).unwrap();
        let seen = groups.iter().map(|it| (it.count(), it.wide(), it.last_tag().unwrap()));
        let wide = [Some(WIDE + 1), Some(2 * WIDE)];
        assert!(seen.eq([(2, None, 1), (1, wide[0], 2), (1, wide[1], 3), (2, None, 5)]));
    }

    #[test]
    fn a_batch_splits_into_its_queries_wherever_its_header_is() {
        let reads = [Read::Get { shard: 3, key: "k".into() }, Read::Scan(Scan::prefix(1, "p"))];
        let query = |tag| pb::Query {
            tag,
            reads: crate::repeated(reads[..tag as usize % 3].into()),
            group: None,
        };
        let queries = Vec::from_iter((0..10).map(query));
        let header = pb::Header { seen_seq: 5, ..Default::default() };
        let halves = [
            pb::ReadBatch { header: None, queries: queries[..5].into() },
            pb::ReadBatch { header: Some(header.clone()), queries: queries[5..].into() },
        ];
        let batch = Bytes::from(halves.map(|half| half.encode_to_vec()).concat());

        let mut groups = Vec::new();
        assert_eq!(split_read_batch(&batch, 4, &mut groups).unwrap(), header);
        assert!(groups.iter().map(EncodedQueries::count).eq([4, 4, 2]));
        assert_eq!(groups.iter().map(EncodedQueries::bytes).sum::<usize>(), batch.len());

        assert!(groups.iter().map(|it| it.singly().count()).eq([4, 4, 2]));
        groups.splice(1..2, groups[1].singly());

        let (mut query, mut decoded) = (pb::Query::default(), Vec::new());
        for group in &mut groups {
            while group.next_into(&mut query).unwrap() {
                decoded.push(query.clone());
            }
        }
        assert_eq!(decoded, queries);
        assert!(split_read_batch(&batch.slice(..batch.len() - 1), 4, &mut groups).is_err());
    }
}
