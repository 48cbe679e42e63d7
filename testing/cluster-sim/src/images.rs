//! Catching up from a peer's image, a piece at a time, so that faults can land in between.

use shardroot_store::image::{Request, Source, Staging};
use shardroot_store::observer::{Observer, ObserverOptions};
use shardroot_store::{Commit, Result, ShardId};

use crate::{Cluster, ms};

struct Fetch {
    node: usize,
    from: usize,
    source: Source,
    staging: Staging,
    requests: Vec<Request>,
    repairs: Vec<ShardId>,
}

impl Cluster {
    pub(crate) fn fetch_image(&mut self, node: usize, from: usize, damaged: Vec<ShardId>) {
        self.close(node, move |cluster| cluster.ask_for_image(node, from, damaged));
    }

    fn ask_for_image(&mut self, node: usize, from: usize, damaged: Vec<ShardId>) {
        // This returns the source's latest root, so that the image has it.
        self.submit_loose(from, Commit::new());
        self.in_process(node, ms(10), move |cluster| {
            match cluster.begin_fetch(node, from, &damaged) {
                Ok(fetch) => cluster.fetch_piece(fetch),
                Err(error) => cluster.end_fetch(node, Err(error)),
            }
        });
    }

    fn begin_fetch(&mut self, node: usize, from: usize, damaged: &[ShardId]) -> Result<Fetch> {
        let env = self.nodes[from].process.read_only_env();
        let source = Source::new(Observer::open_in(env, ObserverOptions::default())?.snapshot()?);
        let staging =
            Staging::begin(&self.nodes[node].process.env(), source.image().clone(), damaged)?;
        let requests = staging.requests(8 << 10);
        Ok(Fetch { node, from, source, staging, requests, repairs: damaged.to_vec() })
    }

    fn fetch_piece(&mut self, mut fetch: Fetch) {
        let node = fetch.node;
        let Some(request) = fetch.requests.pop() else {
            let installed = fetch.staging.install();
            drop(fetch.source);
            self.nodes[node]
                .damage
                .take_if(|shard| installed.is_ok() && fetch.repairs.contains(shard));
            return self.end_fetch(node, installed);
        };
        if self.network.cuts.contains(&(fetch.from, node)) {
            return self.reopen_after(node, ms(100));
        }
        match fetch.source.read(&request).and_then(|bytes| fetch.staging.put(&request, &bytes)) {
            Ok(()) => self.in_process(node, ms(1), |cluster| cluster.fetch_piece(fetch)),
            Err(error) => self.end_fetch(node, Err(error)),
        }
    }

    fn end_fetch(&mut self, node: usize, result: Result<()>) {
        tracing::info!(node, ?result, at = ?self.world.now(), "fetched an image");
        self.count(if result.is_ok() { "images installed" } else { "images given up" });
        self.reopen_after(node, if result.is_ok() { ms(0) } else { ms(200) });
    }
}
