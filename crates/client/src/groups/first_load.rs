//! When a group first got a dump.

use std::time::Duration;

use shardroot_wire::pb;
use tonic::Code;

use super::{GroupReader, rpc};
use crate::Result;
use crate::route::Node;

impl GroupReader {
    /// For a load of the `dump` with this digest: how long ago the group first got it, which may be now.
    /// A cluster below level 6 cannot say.
    pub async fn begin_load(&self, dump: [u8; 16]) -> Result<Option<Duration>> {
        let call = |node: Node, header, group| async move {
            let request = pb::BeginLoadRequest {
                header: Some(header),
                group: Some(group),
                dump: dump.to_vec().into(),
            };
            match rpc(&node).begin_load(request).await {
                Err(status) if status.code() == Code::Unimplemented => Ok(None),
                begun => Ok(begun?.into_inner().micros_ago.map(Duration::from_micros)),
            }
        };
        Ok(self.call(false, call).await?.0)
    }
}
