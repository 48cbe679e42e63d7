//! Three etcd members. A group of commits is one transaction, sent to the leader over gRPC.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result};
use prost::Message;
use rustix::process::Signal;
use shardroot_load::Readers;
use shardroot_store::{Bytes, Commit, Read};
use tokio::runtime::Runtime;
use tonic::transport::{Channel, Endpoint};

use super::grouped::{Grouped, answer};
use super::servers::{Process, free_addrs, patiently};
use super::{gets, puts};
use crate::SYNC_DELAY;

const SETTINGS: &str = "--max-txn-ops=100000 --max-request-bytes=10000000 \
    --quota-backend-bytes=8589934592";

#[derive(Clone)]
struct Member {
    runtime: Arc<Runtime>,
    channel: Channel,
}

pub fn start(dir: &Path, (writers, group): (usize, usize)) -> Result<Grouped> {
    let urls: Vec<_> = free_addrs(6)?.iter().map(|addr| format!("http://{addr}")).collect();
    let (clients, peers) = urls.split_at(3);
    let cluster: Vec<_> = peers.iter().zip(0..).map(|(url, n)| format!("m{n}={url}")).collect();
    let mut servers = Vec::new();
    for (n, (client, peer)) in clients.iter().zip(peers).enumerate() {
        // Go makes its own system calls, so a preloaded library cannot delay them. With a seccomp
        // filter strace stops only the syncs, and with -D the child here is etcd itself.
        let mut server = Command::new("strace");
        server.args("-D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e".split(' '));
        server.arg(format!("inject=fsync,fdatasync:delay_exit={}", SYNC_DELAY.as_micros()));
        server.arg("etcd").args(SETTINGS.split(' ')).args([
            format!("--name=m{n}"),
            format!("--initial-cluster={}", cluster.join(",")),
            format!("--listen-client-urls={client}"),
            format!("--advertise-client-urls={client}"),
            format!("--listen-peer-urls={peer}"),
            format!("--initial-advertise-peer-urls={peer}"),
        ]);
        server.env_remove("LD_PRELOAD").env("GOGC", "400").current_dir(dir).stderr(Stdio::null());
        servers.push(Process::start(&mut server, Signal::KILL)?);
    }
    let runtime = Arc::new(
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?,
    );
    let leader = patiently(|| {
        let leader = clients.iter().find_map(|url| Member::leader(&runtime, url).ok());
        leader.context("there is no leader")
    })?;

    let reader = leader.clone();
    let read = move |reads: &[Read]| gets(reads, |key| reader.get(key));
    let mut grouped = Grouped::new(group, Readers::new(64, read), servers);
    for leader in std::iter::repeat_n(leader, writers) {
        grouped.add_writer(move |commits, replies| answer(replies, leader.write(&commits)));
    }
    Ok(grouped)
}

impl Member {
    fn leader(runtime: &Arc<Runtime>, url: &str) -> Result<Self> {
        let channel = runtime.block_on(Endpoint::from_shared(url.to_owned())?.connect())?;
        let member = Self { runtime: runtime.clone(), channel };
        let status: Status = member.call("/etcdserverpb.Maintenance/Status", ())?;
        let leads = status.header.is_some_and(|header| header.member_id == status.leader);
        leads.then_some(member).context("it does not lead")
    }

    fn write(&self, commits: &[Commit]) -> Result<()> {
        let put =
            |(key, value): (_, &Bytes)| RequestOp { put: Some(Put { key, value: value.clone() }) };
        let success = commits.iter().flat_map(puts).map(put).collect();
        self.call("/etcdserverpb.KV/Txn", Txn { success })
    }

    fn get(&self, key: Vec<u8>) -> Result<Option<Vec<u8>>> {
        let mut found: Ranged = self.call("/etcdserverpb.KV/Range", Range { key })?;
        Ok(found.kvs.pop().map(|entry| entry.value))
    }

    fn call<T: Message + Default + 'static>(
        &self,
        method: &'static str,
        request: impl Message + 'static,
    ) -> Result<T> {
        self.runtime.block_on(async {
            let mut grpc = tonic::client::Grpc::new(self.channel.clone());
            grpc.ready().await?;
            let codec = tonic_prost::ProstCodec::default();
            Ok(grpc.unary(tonic::Request::new(request), method.parse()?, codec).await?.into_inner())
        })
    }
}

// The few fields of etcd's API that are used here.

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "2")]
    success: Vec<RequestOp>,
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, tag = "2")]
    put: Option<Put>,
}

#[derive(Message)]
struct Put {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Message)]
struct Range {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
}

#[derive(Message)]
struct Ranged {
    #[prost(message, repeated, tag = "2")]
    kvs: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(bytes, tag = "5")]
    value: Vec<u8>,
}

#[derive(Message)]
struct Status {
    #[prost(message, tag = "1")]
    header: Option<Header>,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member_id: u64,
}
