//! Decodes the usual query. This gives up where [`Fields`] does, and prost then judges it.

use shardroot_types::Bytes;

use super::QUERIES_FIELD;
use crate::fields::Fields;
use crate::pb::{self, read::Kind};

/// Puts the query that `batch` begins with in place of `query`, and gives the bytes that it took.
/// After `None`, that holds anything.
pub(super) fn decode(batch: &Bytes, query: &mut pb::Query) -> Option<usize> {
    let (mut outer, pb::Query { tag, reads, group }) = (Fields::of(batch), query);
    let mut fields = outer.nested(QUERIES_FIELD as u8)??;
    *tag = fields.number(1)?.unwrap_or(0);
    reads.clear();
    while let Some(mut read) = fields.nested(2)? {
        let kind = match read.nested(1)? {
            Some(fields) => Kind::Get(get(fields)?),
            None => Kind::Scan(scan(read.nested(2)??)?),
        };
        reads.push(read.end(pb::Read { kind: Some(kind) })?);
    }
    *group = fields.group()?;
    fields.end(batch.len() - outer.left())
}

fn get(mut fields: Fields<'_>) -> Option<pb::Get> {
    let get = pb::Get { shard: fields.shard()?, key: fields.bytes(2)? };
    fields.end(get)
}

fn scan(mut fields: Fields<'_>) -> Option<pb::Scan> {
    let scan = pb::Scan {
        shard: fields.shard()?,
        start: fields.bytes(2)?,
        end: fields.nested(3)?.map(|it| it.share()),
        reverse: fields.number(4)?.is_some_and(|it| it != 0),
        limit: fields.number(5)?,
        max_bytes: fields.number(6)?.unwrap_or(0),
        cursor: fields.nested(7)?.map(|it| it.share()),
    };
    fields.end(scan)
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use prost::encoding::bytes;

    use super::*;
    use crate::encoded::Encoded;
    use crate::fields::tests::damage;

    fn draw(rng: &mut fastrand::Rng) -> pb::Query {
        let number = |rng: &mut fastrand::Rng| rng.u64(..) >> rng.u32(..64);
        let bytes =
            |rng: &mut fastrand::Rng| Bytes::from(vec![rng.u8(..); [0, 9, 200][rng.usize(..3)]]);
        let read = |rng: &mut fastrand::Rng| match rng.bool() {
            true => Kind::Get(pb::Get { shard: rng.u32(..300), key: bytes(rng) }),
            false => Kind::Scan(pb::Scan {
                shard: rng.u32(..300),
                start: bytes(rng),
                end: rng.bool().then(|| bytes(rng)),
                reverse: rng.bool(),
                limit: rng.bool().then(|| number(rng)),
                max_bytes: if rng.bool() { u64::MAX } else { number(rng) },
                cursor: rng.bool().then(|| bytes(rng)),
            }),
        };
        let reads = (0..rng.usize(..3)).map(|_| pb::Read { kind: Some(read(rng)) }).collect();
        let lanes = (0..rng.usize(..3)).map(|_| bytes(rng)).collect();
        let group = rng.bool().then(|| pb::Group { name: bytes(rng), lanes, tenure: number(rng) });
        pb::Query { tag: number(rng), reads, group }
    }

    #[test]
    fn it_takes_what_clients_send_and_never_differs_from_prost() {
        let (mut rng, mut query, mut taken) = (fastrand::Rng::with_seed(1), <_>::default(), 0);
        let mut agrees = |batch: &[u8]| {
            let batch = Bytes::copy_from_slice(batch);
            decode(&batch, &mut query).inspect(|&len| {
                let usual = pb::ReadBatch::decode(batch.slice(..len)).unwrap();
                assert_eq!(usual.queries, std::slice::from_ref(&query));
            })
        };
        for _ in 0..3000 {
            let (mut fields, mut batch) = (Vec::new(), Vec::new());
            Encoded::new(&draw(&mut rng)).under(rng.u64(..3) * 300).put(&mut fields);
            bytes::encode(QUERIES_FIELD, &fields, &mut batch);
            assert_eq!(agrees(&batch), Some(batch.len()));
            taken += damage(&batch, &mut rng).filter(|it| agrees(it).is_some()).count();
        }
        assert!(taken > 1000, "{taken}");
    }
}
