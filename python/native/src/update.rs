//! A mirror's one kind of event. It stays in Rust, which knows patterns and positions.

use pyo3::prelude::*;

use crate::requests::Data;

/// With a `key`, set that to `value`, or remove it if that is None. With none, remove what it `covers`.
#[pyclass(frozen, module = "shardroot")]
pub struct Update(pub shardroot_client::Update);

#[pymethods]
impl Update {
    #[getter]
    fn group(&self) -> Option<&[u8]> {
        self.0.group.as_deref()
    }

    #[getter]
    fn lane(&self) -> Option<&[u8]> {
        self.0.lane.as_deref()
    }

    #[getter]
    fn key(&self) -> Option<&[u8]> {
        self.0.key.as_deref()
    }

    #[getter]
    fn value(&self) -> Option<&[u8]> {
        self.0.value.as_deref()
    }

    #[getter]
    fn version(&self) -> u64 {
        self.0.version
    }

    #[getter]
    fn start(&self) -> &[u8] {
        &self.0.start
    }

    #[getter]
    fn end(&self) -> Option<&[u8]> {
        self.0.end.as_deref()
    }

    /// Whether it replaces or removes this key of your copy, which has it at `version`.
    fn covers(&self, group: Data, lane: Data, key: Data, version: u64) -> bool {
        self.0.covers(&group.0, &lane.0, &key.0, version)
    }

    fn __repr__(&self) -> String {
        format!("{:?}", self.0)
    }
}
