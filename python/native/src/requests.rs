//! Requests, from the checked tuples of `_requests.py`.

use std::time::Duration;

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};
use shardroot_client::hosted::{Place, Places};
use shardroot_client::{
    Bytes, Commit, Condition, Expect, Identity, Op, Piece, Read, Scan, Seq, ShardId,
};

/// A copy of some `bytes`, so that the client's thread holds nothing of Python's.
pub struct Data(pub Bytes);

/// A shard's number, or a lane's name.
pub struct Where(pub Place);

/// A place, a start, an end, whether it is reversed, a limit and a cursor.
#[derive(FromPyObject)]
pub struct Range(Where, Data, Option<Data>, bool, Option<usize>, Option<Data>);

#[derive(FromPyObject)]
pub enum Asked {
    Get(Where, Data),
    Scan(Range),
}

/// Bytes, or an append's place and whether its whole key is meant.
#[derive(FromPyObject)]
enum Joined {
    Bytes(Data),
    Appended(u32, bool),
}

impl FromPyObject<'_, '_> for Data {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        Ok(Self(Bytes::copy_from_slice(object.extract()?)))
    }
}

impl FromPyObject<'_, '_> for Where {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        Ok(Self(match object.is_instance_of::<PyBytes>() {
            true => Place::Lane(object.extract::<Data>()?.0),
            false => Place::Shard(object.extract()?),
        }))
    }
}

pub fn scan(range: Range, places: &mut Places) -> Scan {
    let Range(Where(place), Data(start), end, reverse, limit, cursor) = range;
    let (end, limit) = (end.map(|it| it.0), limit.unwrap_or(usize::MAX));
    let scan = Scan { start, end, reverse, limit, ..Scan::all(places.number(place)) };
    cursor.into_iter().fold(scan, |scan, cursor| scan.resume(cursor.0))
}

pub fn read(asked: Asked, places: &mut Places) -> Read {
    match asked {
        Asked::Get(Where(place), Data(key)) => Read::Get { shard: places.number(place), key },
        Asked::Scan(range) => Read::Scan(scan(range, places)),
    }
}

pub fn commit(
    commit: &Bound<PyAny>,
    id: Option<&Bound<PyAny>>,
    places: &mut Places,
) -> PyResult<Commit> {
    let py = commit.py();
    let mut letters = Vec::new();
    for letter in commit.getattr(intern!(py, "_letters"))?.cast_into::<PyTuple>()? {
        let (Data(name), ops) = letter.extract()?;
        letters.push(places.letter(name, |theirs| parts(&ops, theirs, op))?);
    }
    Ok(Commit {
        letters,
        id: id.map(identity).transpose()?,
        conditions: parts(&commit.getattr(intern!(py, "_conditions"))?, places, condition)?,
        ops: parts(&commit.getattr(intern!(py, "_ops"))?, places, op)?,
        skip_unchanged: commit.getattr(intern!(py, "_skip_unchanged"))?.is_truthy()?,
        group: None,
    })
}

fn identity(id: &Bound<PyAny>) -> PyResult<Identity> {
    let (Data(client), number, since, born, home): (_, _, _, _, Option<String>) = id.extract()?;
    Ok(Identity { since, born, home: home.map(Into::into), ..Identity::new(client, number) })
}

/// A kind, a place, a key, and whatever else its kind needs.
type Part<'a, 'py> = (&'a str, ShardId, Bytes, &'a Bound<'py, PyAny>);

/// Each is built behind the earlier ones.
fn parts<T>(
    list: &Bound<PyAny>,
    places: &mut Places,
    build: fn(Part, &[T], &mut Places) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    let mut built = Vec::new();
    for part in list.try_iter()? {
        let part = part?;
        let (kind, place, Data(key), rest): (&str, Option<Where>, _, Bound<PyAny>) =
            part.extract()?;
        let shard = place.map_or(0, |it| places.number(it.0));
        built.push(build((kind, shard, key, &rest), &built, places)?);
    }
    Ok(built)
}

fn pieces(all: Vec<Joined>) -> Vec<Piece> {
    let piece = |it| match it {
        Joined::Bytes(Data(bytes)) => Piece::Bytes(bytes),
        Joined::Appended(op, true) => Piece::KeyOf(op),
        Joined::Appended(op, false) => Piece::NumberOf(op),
    };
    all.into_iter().map(piece).collect()
}

fn op((kind, shard, key, rest): Part, earlier: &[Op], places: &mut Places) -> PyResult<Op> {
    Ok(match kind {
        "put" => Op::Put { shard, key, value: rest.extract::<Data>()?.0 },
        "joined" => {
            let (key, value) = rest.extract()?;
            places.joined(shard, [&pieces(key), &pieces(value)], earlier)
        }
        "expiry" => places.expiry(Duration::from_micros(rest.extract()?), earlier),
        "delete_prefix" => Op::delete_prefix(shard, key),
        "delete" => Op::Delete { shard, key },
        "delete_after" => {
            let (is_appended, micros) = rest.extract()?;
            Op::DeleteAfter { shard, key, is_appended, after: Duration::from_micros(micros) }
        }
        "delete_range" => {
            let (end, before_seq): (Option<Data>, Option<Seq>) = rest.extract()?;
            Op::DeleteRange { shard, start: key, end: end.map(|it| it.0), before_seq }
        }
        "add" => Op::Add { shard, key, by: rest.extract()? },
        "append" => Op::Append { shard, prefix: key, value: rest.extract::<Data>()?.0 },
        "set_retention" => {
            let micros: Option<u64> = rest.extract()?;
            Op::SetRetention { pattern: key, after: micros.map(Duration::from_micros) }
        }
        _ => unreachable!("`Commit` makes no {kind}"),
    })
}

fn condition(
    (kind, shard, key, rest): Part,
    _: &[Condition],
    _: &mut Places,
) -> PyResult<Condition> {
    let expect = match kind {
        "absent" => Expect::Absent,
        "present" => Expect::Present,
        "version" => Expect::Version(rest.extract()?),
        "value" => Expect::Value(rest.extract::<Data>()?.0),
        _ => unreachable!("`Commit` makes no {kind}"),
    };
    Ok(Condition { shard, key, expect })
}
