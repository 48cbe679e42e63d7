//! The names of the pool's groups, and of a group's lanes. A page's cursor holds in any copy.

use futures_util::Stream;
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use shardroot_groups::listing::{Names, position_of};
use shardroot_groups::{Position, Positions};
use shardroot_wire::pb;
use tokio::time::Instant;

use super::{GroupReader, rpc};
use crate::entries::in_pages;
use crate::route::{Backoff, Node};
use crate::{Bytes, Client, Error, Result};

/// What each partition served when it was last asked.
#[derive(Default)]
pub(super) struct Owners(Mutex<Vec<(u32, Positions)>>);

impl Client {
    /// The name of each group that has a key and begins with `prefix`, in no useful order. One that
    /// has keys throughout comes once, also if it moves meanwhile.
    pub fn groups(&self, prefix: &[u8]) -> impl Stream<Item = Result<Bytes>> + use<> {
        let (client, prefix) = (self.clone(), Bytes::copy_from_slice(prefix));
        in_pages(Bytes::new(), move |cursor| client.clone().page_of_groups(prefix.clone(), cursor))
    }

    pub(crate) async fn page_of_groups(self, prefix: Bytes, cursor: Bytes) -> Result<Names> {
        let position = position_of(&cursor)?;
        let (began, mut pause) = (Instant::now(), Backoff::default());
        let owners = &self.routing.owners.0;
        loop {
            let known = owners.lock().iter().find(|it| it.1.contains(position)).map(|it| it.0);
            let owner = match known {
                None => self.find_owner(position).await?,
                known => known,
            };
            let why = match owner {
                Some(owner) => match self.partition(owner).list(&prefix, &cursor).await {
                    Err(error) if error.is_moved() || matches!(error, Error::Unavailable(_)) => {
                        owners.lock().retain(|it| it.0 != owner);
                        error.to_string()
                    }
                    names => return names,
                },
                None => format!("no partition serves {position}: see `shardroot ranges`"),
            };
            if began.elapsed() >= self.route().fleet.config.timeout {
                return Err(Error::Unavailable(why));
            }
            pause.wait().await;
        }
    }

    async fn list(&self, prefix: &Bytes, cursor: &Bytes) -> Result<Names> {
        let route = self.route();
        let call = |node: Node| async move {
            let (header, prefix, cursor) = (route.header(), prefix.clone(), cursor.clone());
            let request = pb::ListRequest { header, group: None, prefix, cursor };
            Ok(rpc(&node).list(request).await?.into_inner())
        };
        let pb::Names { names, cursor } = self.read_around_damage(call).await?;
        route.fleet.known.glimpses.note();
        Ok((names, cursor))
    }

    /// Asks all partitions, and waits for none that is down once it has the answer.
    async fn find_owner(&self, position: Position) -> Result<Option<u32>> {
        let ask = |id| async move { (id, self.partition(id).ranges(false).await) };
        let partitions = self.map().await?.partitions;
        let mut lists = FuturesUnordered::from_iter(partitions.iter().map(|it| ask(it.id)));
        let (mut has_pool, mut failure) = (false, None);
        while let Some((id, list)) = lists.next().await {
            let list = match list {
                Ok(list) => list,
                Err(error) => {
                    failure = failure.or((!error.is_moved()).then_some(error));
                    continue;
                }
            };
            has_pool |= !list.plain;
            let owned = list.ranges.iter().filter(|it| it.state() == pb::RangeState::Owned);
            let owned = owned.map(|it| shardroot_wire::parse_positions(&it.positions));
            let owned = Positions::from_iter(&owned.collect::<Result<Vec<_>, _>>()?);
            let (is_owner, mut owners) = (owned.contains(position), self.routing.owners.0.lock());
            owners.retain(|it| it.0 != id);
            owners.push((id, owned));
            if is_owner {
                return Ok(Some(id));
            }
        }
        let no_pool = Error::Invalid("this cluster has no partition that holds groups".into());
        failure.or((!has_pool).then_some(no_pool)).map_or(Ok(None), Err)
    }
}

impl GroupReader {
    /// As [`Client::groups`], for the group's lanes.
    pub fn lanes(&self, prefix: &[u8]) -> impl Stream<Item = Result<Bytes>> + use<> {
        let (reader, prefix) = (self.clone(), Bytes::copy_from_slice(prefix));
        in_pages(Bytes::new(), move |cursor| reader.clone().page_of_lanes(prefix.clone(), cursor))
    }

    pub(crate) async fn page_of_lanes(self, prefix: Bytes, cursor: Bytes) -> Result<Names> {
        let call = |node: Node, header, group| {
            let (header, prefix, cursor) = (Some(header), prefix.clone(), cursor.clone());
            let request = pb::ListRequest { header, group: Some(group), prefix, cursor };
            async move { Ok(rpc(&node).list(request).await?.into_inner()) }
        };
        self.call(false, call).await.map(|(it, _)| (it.names, it.cursor))
    }
}
