//! Answers, as the classes of `_results.py` and `_errors.py`.

use std::sync::OnceLock;

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use shardroot_client::hosted::{Fault, Place, Reply};
use shardroot_client::{Answer, Change, Event, Head, Identity, Item, Op, Positions, Receipt};

type Built<'py> = PyResult<Bound<'py, PyAny>>;

/// Calls a class of the package.
macro_rules! new {
    ($py:expr, $class:ident($($field:expr),*)) => {{
        let fields = ($($field,)*);
        let class = classes($py).and_then(|all| all.get_item(intern!($py, stringify!($class))));
        class.and_then(|class| class.call1(fields))
    }};
}

/// The package's names. This is a copy, since an interpreter that is exiting imports nothing.
pub fn classes(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static CLASSES: OnceLock<Py<PyAny>> = OnceLock::new();
    if let Some(classes) = CLASSES.get() {
        return Ok(classes.bind(py));
    }
    // An import may let another thread fork, so it comes before the lock.
    let copy = py.import("shardroot")?.dict().copy()?;
    Ok(CLASSES.get_or_init(|| copy.into_any().unbind()).bind(py))
}

pub fn build(py: Python, reply: Reply) -> Built {
    match reply {
        Reply::Receipt(Receipt { seq, root, root_seq, .. }, appended) => {
            // A frozen dataclass's `__init__` is slow, and every commit would pay for it.
            let class = classes(py)?.get_item(intern!(py, "Receipt"))?;
            let receipt = class.call_method1(intern!(py, "__new__"), (&class,))?;
            let fields = receipt.getattr(intern!(py, "__dict__"))?;
            fields.set_item(intern!(py, "seq"), seq)?;
            fields.set_item(intern!(py, "root"), &root.0[..])?;
            fields.set_item(intern!(py, "root_seq"), root_seq)?;
            fields.set_item(intern!(py, "appended"), appended).map(|()| receipt)
        }
        Reply::Again(pause) => pause.as_secs_f64().into_bound_py_any(py),
        Reply::Entries(items, rest) => {
            let rest = rest.as_ref().map(|it| (&it.start[..], it.end.as_deref(), it.limit));
            (each(py, &items, entry)?, rest).into_bound_py_any(py)
        }
        Reply::Names(names, cursor) => {
            (Vec::from_iter(names.iter().map(|it| &it[..])), cursor.as_deref())
                .into_bound_py_any(py)
        }
        Reply::Updates(it) => {
            let updates = Vec::from_iter(it.updates.into_iter().map(crate::update::Update));
            new!(py, Updates(updates, it.cursor.to_string(), it.has_caught_up, it.outage))
        }
        Reply::Value(found) => answer(py, &Answer::Value(found)),
        Reply::Page(page) => answer(py, &Answer::Page(page)),
        Reply::Reads(it) => new!(py, Reads(head(py, it.head)?, each(py, &it.answers, answer)?)),
        Reply::Seq(seq) => seq.into_bound_py_any(py),
        Reply::Leader(it) => {
            let cursor = it.cursor.to_string();
            let origin = cursor.split_once('@').map(|(_, origin)| origin);
            new!(py, Info(head(py, it.head)?, it.shards, it.addr, origin, it.fence))
        }
        Reply::Identity(id) => identity(py, &id),
        Reply::Partitions(numbers) => numbers.into_bound_py_any(py),
        Reply::Changes((changes, cursor)) => {
            new!(py, Changes(each(py, &changes, change)?, cursor.to_string()))
        }
        Reply::Events { events, cursor, has_caught_up } => {
            new!(py, Events(each(py, &events, event)?, cursor, has_caught_up))
        }
    }
}

pub fn error(py: Python, fault: Fault) -> PyErr {
    let built = match fault {
        Fault::Invalid(why) => new!(py, Invalid(why)),
        Fault::Denied(why) => new!(py, Denied(why)),
        Fault::TooOld(why) => new!(py, TooOld(why)),
        Fault::Unavailable(why) => new!(py, Unavailable(why)),
        Fault::Overloaded(why) => new!(py, Overloaded(why)),
        Fault::Failed(why) => new!(py, Error(why)),
        Fault::Conflict(why, None) => new!(py, Conflict(why)),
        Fault::Conflict(why, Some(it)) => match &it.place {
            Place::Shard(shard) => new!(py, Conflict(why, shard, py.None(), &it.key[..])),
            Place::Lane(lane) => new!(py, Conflict(why, py.None(), &lane[..], &it.key[..])),
        },
        Fault::Refused(cause, why) => {
            new!(py, Refused(format!("{cause}: {why}"), cause.to_string()))
        }
        Fault::Unknown(id, why) => identity(py, &id).and_then(|id| new!(py, Unknown(why, id))),
        Fault::Closed => return PyValueError::new_err("the client is closed"),
    };
    built.map_or_else(|error| error, PyErr::from_value)
}

fn identity<'py>(py: Python<'py>, id: &Identity) -> Built<'py> {
    let client = match str::from_utf8(&id.client) {
        Ok(text) => text.into_bound_py_any(py),
        Err(_) => id.client[..].into_bound_py_any(py),
    };
    new!(py, Identity(client?, id.number, id.since, id.born, id.home.as_deref()))
}

fn each<'py, T>(
    py: Python<'py>,
    all: &[T],
    build: fn(Python<'py>, &T) -> Built<'py>,
) -> PyResult<Vec<Bound<'py, PyAny>>> {
    all.iter().map(|it| build(py, it)).collect()
}

fn head(py: Python, head: Head) -> Built {
    new!(py, Head(head.seq, &head.root.0[..]))
}

fn answer<'py>(py: Python<'py>, answer: &Answer) -> Built<'py> {
    match answer {
        Answer::Value(None) => Ok(py.None().into_bound(py)),
        Answer::Value(Some(it)) => new!(py, Versioned(&it.value[..], it.version)),
        Answer::Page(it) => new!(py, Page(each(py, &it.entries, entry)?, it.cursor.as_deref())),
    }
}

fn entry<'py>(py: Python<'py>, item: &Item) -> Built<'py> {
    new!(py, Entry(&item.key[..], &item.value[..], item.version))
}

fn change<'py>(py: Python<'py>, change: &Change) -> Built<'py> {
    new!(py, Change(change.seq, time(change), each(py, &change.ops, op)?))
}

fn event<'py>(py: Python<'py>, event: &Event) -> Built<'py> {
    let ends = |all: &Positions| Vec::from_iter(all.intervals().map(|it| (it.start, it.end - 1)));
    match event {
        Event::Commit { partition, group, change: it, expired } => {
            let lanes = it.ops.iter().map(|op| group.lane_name(op.shard()).map(|it| &it[..]));
            let ops =
                Vec::from_iter(lanes.zip(each(py, &it.ops, if *expired { timed } else { op })?));
            new!(py, GroupChange(&group.name[..], partition, it.seq, time(it), ops))
        }
        Event::Expiry { positions, change: it, .. } => {
            new!(py, Expiry(ends(positions), it.seq, time(it), each(py, &it.ops, op)?))
        }
        Event::Entries(it) => {
            new!(py, Entries(&it.group[..], &it.lane[..], each(py, &it.items, entry)?))
        }
        Event::Reset(positions) => new!(py, Reset(ends(positions))),
    }
}

fn time(change: &Change) -> f64 {
    change.wall_micros as f64 / 1e6
}

fn timed<'py>(py: Python<'py>, delete: &Op) -> Built<'py> {
    let Op::Delete { shard, key } = delete else { return op(py, delete) };
    new!(py, Delete(shard, &key[..], true))
}

fn op<'py>(py: Python<'py>, op: &Op) -> Built<'py> {
    let shard = op.shard();
    match op {
        Op::Put { key, value, .. } => new!(py, Put(shard, &key[..], &value[..])),
        Op::Delete { key, .. } => new!(py, Delete(shard, &key[..])),
        Op::DeleteRange { start, end, before_seq, .. } => {
            new!(py, DeleteRange(shard, &start[..], end.as_deref(), before_seq))
        }
        Op::Expire { pattern, before_seq, .. } => new!(py, Expire(shard, &pattern[..], before_seq)),
        Op::SetRetention { pattern, after } => {
            new!(py, SetRetention(shard, &pattern[..], after.map(|it| it.as_micros())))
        }
        Op::Backdate { of_shard, first, last, age } => {
            new!(py, Backdate(shard, of_shard, &first[..], &last[..], age.as_micros()))
        }
        Op::Add { .. }
        | Op::Append { .. }
        | Op::PutAt { .. }
        | Op::DeleteAfter { .. }
        | Op::PutWith { .. } => Err(error(py, Fault::unknown_operation())),
    }
}
