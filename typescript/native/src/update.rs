//! A mirror's one kind of event. It stays in Rust, which knows patterns and positions.

use napi_derive::napi;

use crate::data::{Data, Exact};

#[napi]
pub struct Update(pub(crate) shardroot_client::Update);

#[napi]
impl Update {
    #[napi(getter)]
    pub fn group(&self) -> Option<Data> {
        self.0.group.clone().map(Data)
    }

    #[napi(getter)]
    pub fn lane(&self) -> Option<Data> {
        self.0.lane.clone().map(Data)
    }

    #[napi(getter)]
    pub fn key(&self) -> Option<Data> {
        self.0.key.clone().map(Data)
    }

    #[napi(getter)]
    pub fn value(&self) -> Option<Data> {
        self.0.value.clone().map(Data)
    }

    #[napi(getter)]
    pub fn version(&self) -> Exact {
        Exact(self.0.version)
    }

    #[napi(getter)]
    pub fn start(&self) -> Data {
        Data(self.0.start.clone())
    }

    #[napi(getter)]
    pub fn end(&self) -> Option<Data> {
        self.0.end.clone().map(Data)
    }

    #[napi]
    pub fn covers(&self, group: Data, lane: Data, key: Data, version: Exact) -> bool {
        self.0.covers(&group.0, &lane.0, &key.0, version.0)
    }
}
