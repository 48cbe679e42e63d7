//! `cluster.json`: a local cluster's ports, so that a node's command line never changes.

use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use shardroot_control::admin::topology::{Machine, Topology};
use shardroot_store::Options;

const FILE: &str = "cluster.json";
/// Below the ports that Linux gives to outgoing connections, which could take a stopped node's.
const PORTS: Range<u16> = 10_000..32_768;
const DEFAULT_REPLICAS: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub name: String,
    pub shards: u32,
    /// Each partition's addresses.
    pub partitions: Vec<Vec<String>>,
    #[serde(default)]
    pub catalogue: Vec<String>,
    #[serde(default)]
    pub groups: bool,
    /// Whether the stores were made. From then on an empty directory is a lost disk.
    pub created: bool,
    /// See [`claim`].
    #[serde(skip)]
    _claims: Vec<UnixDatagram>,
}

/// How large a cluster is. What is not given is as before, or the default.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Shape {
    /// Partitions, each with a store of its own [default: 1]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..=1000))]
    partitions: Option<u16>,
    /// Copies of each partition: 1 or 3 [default: 3]
    #[arg(long, value_name = "R", value_parser = replicas)]
    replicas: Option<usize>,
    /// Also run a catalogue of voters, on three more nodes
    // With it no election waits for an operator. Off, because scripts count on P×R processes.
    // Turn it on to test faults: journal/control/catalogue.md.
    #[arg(long)]
    catalogue: bool,
    /// Make the partitions a pool that holds groups, with a catalogue
    // The cluster then places and moves tenants' data. Off, because a pool refuses requests by shard,
    // for life. Turn it on for an application that names groups: journal/groups/moves.md.
    #[arg(long)]
    groups: bool,
}

impl Shape {
    /// Two pooled lone nodes.
    pub const SMALL_POOL: Self =
        Self { partitions: Some(2), replicas: Some(1), catalogue: true, groups: true };
}

fn replicas(text: &str) -> Result<usize, &'static str> {
    text.parse().ok().filter(|count| matches!(count, 1 | 3)).ok_or("a partition has 1 or 3 copies")
}

/// The address of `port` if that is free, and a name that keeps other new clusters from choosing it
/// before its node listens, or while that is stopped.
fn claim(port: u16) -> Option<(String, UnixDatagram)> {
    let name = SocketAddr::from_abstract_name(format!("shardroot-port-{port}")).ok()?;
    let claim = UnixDatagram::bind_addr(&name).ok()?;
    let addr = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?.local_addr().ok()?;
    Some((addr.to_string(), claim))
}

impl Layout {
    pub fn open(dir: &Path, shape: Shape, shards: Option<u32>) -> Result<Self> {
        let file = dir.join(FILE);
        let saved = match std::fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Self::create(dir, shape, shards);
            }
            read => {
                read.map_err(anyhow::Error::from).and_then(|it| Ok(serde_json::from_slice(&it)?))
            }
        };
        let layout: Self = saved.with_context(|| format!("cannot read {}", file.display()))?;
        for (flag, wanted, has) in [
            ("partitions", shape.partitions.map(usize::from), layout.partitions.len()),
            ("replicas", shape.replicas, layout.partitions.first().map_or(0, Vec::len)),
            ("shards", shards.map(|shards| shards as usize), layout.shards as usize),
        ] {
            ensure!(
                wanted.is_none_or(|wanted| wanted == has),
                "the cluster in {} was made with --{flag} {has}: give that, or use another --dir",
                dir.display()
            );
        }
        for (flag, wanted, has) in [
            ("catalogue", shape.catalogue, !layout.catalogue.is_empty()),
            ("groups", shape.groups, layout.groups),
        ] {
            ensure!(
                has || !wanted,
                "the cluster in {} was made without --{flag}: leave that out, or use another --dir",
                dir.display()
            );
        }
        Ok(layout)
    }

    fn create(dir: &Path, shape: Shape, shards: Option<u32>) -> Result<Self> {
        ensure!(!shape.groups || shards != Some(1), "--groups needs at least 2 shards");
        let replicas = shape.replicas.unwrap_or(DEFAULT_REPLICAS);
        let copies = usize::from(shape.partitions.unwrap_or(1)) * replicas;
        let count = copies + if shape.catalogue || shape.groups { DEFAULT_REPLICAS } else { 0 };
        let mut ports: Vec<_> = PORTS.collect();
        ports.shuffle(&mut rand::rng());
        shardroot_store::env::raise_descriptor_limit();
        let (addrs, claims): (Vec<_>, _) = ports.into_iter().filter_map(claim).take(count).unzip();
        ensure!(addrs.len() == count, "cannot find {count} free ports on 127.0.0.1");
        let layout = Self {
            name: format!("local-{:016x}", rand::random::<u64>()),
            shards: shards.unwrap_or(Options::DEFAULT_SHARDS),
            catalogue: addrs[copies..].to_vec(),
            partitions: addrs[..copies].chunks(replicas).map(<[_]>::to_vec).collect(),
            groups: shape.groups,
            created: false,
            _claims: claims,
        };
        layout.save(dir).map(|()| layout)
    }

    /// Each copy of a partition counts as being in a zone of its own.
    pub fn topology(&self) -> Topology {
        let machine = |(copy, addr): (usize, &String)| Machine {
            addr: addr.clone(),
            zone: format!("r{copy}"),
            line: None,
        };
        let partition = |addrs: &Vec<String>| addrs.iter().enumerate().map(machine).collect();
        Topology {
            cluster: self.name.clone(),
            shards: Some(self.shards),
            partitions: self.partitions.iter().map(partition).collect(),
            groups: self.groups,
            listed: self.partitions.len(),
            catalogue: partition(&self.catalogue),
        }
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        let publish = || -> Result<()> {
            let mut draft = tempfile::NamedTempFile::new_in(dir)?;
            draft.write_all(&serde_json::to_vec_pretty(self)?)?;
            draft.as_file().sync_all()?;
            draft.persist(dir.join(FILE))?;
            Ok(std::fs::File::open(dir)?.sync_all()?)
        };
        publish().with_context(|| format!("cannot write {}", dir.join(FILE).display()))
    }
}
