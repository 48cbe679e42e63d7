//! Which machines a cluster starts on, and which of them hold each partition.

use std::collections::{BTreeMap, HashMap, VecDeque};

use serde::Deserialize;
use serde::de::DeserializeOwned;
use shardroot_store::limits;
use shardroot_wire::pb::Host;
use toml::Spanned;

use super::zones::check_spelling;
use crate::regions::are_one_zone;

/// A cluster that is to be created.
#[derive(Debug)]
pub struct Topology {
    pub cluster: String,
    pub shards: Option<u32>,
    /// Each partition's nodes, by its number.
    pub partitions: Vec<Vec<Machine>>,
    /// How many of the partitions were numbered by the operator.
    pub listed: usize,
    /// The catalogue's nodes, or none.
    pub catalogue: Vec<Machine>,
    /// The partitions are to hold groups.
    pub groups: bool,
}

/// One node of a topology.
#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    pub addr: String,
    pub zone: String,
    /// The line of the file that names it.
    pub line: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    cluster: Spanned<String>,
    replicas: Option<Spanned<usize>>,
    shards: Option<Spanned<u32>>,
    catalogue: Option<Spanned<Vec<Spanned<String>>>>,
    zones: Spanned<Zones>,
    #[serde(default)]
    partition: Vec<Listed>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    nodes: Spanned<Vec<Spanned<String>>>,
}

/// The file of `cluster region add`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RegionFile {
    zones: Spanned<Zones>,
}

type Zones = BTreeMap<String, Vec<Spanned<String>>>;

/// What is wrong, and on which line.
pub type Mistake = (usize, String);

impl Topology {
    /// Places the nodes of a topology file. The same file always gives the same placement.
    pub fn parse(text: &str) -> Result<Self, Mistake> {
        let (file, line) = (read::<File>(text)?, |at| line_of(text, at));
        if file.cluster.get_ref().is_empty() {
            return Err((line(file.cluster.span()), "the cluster needs a name".into()));
        }
        let replicas = match file.replicas {
            Some(given) if ![1, 3].contains(given.get_ref()) => {
                return Err((line(given.span()), "replicas must be 3, or 1 for lone nodes".into()));
            }
            given => given.map_or(3, Spanned::into_inner),
        };
        if let Some(bad) =
            file.shards.iter().find(|it| !(1..=limits::SHARDS).contains(it.get_ref()))
        {
            return Err((line(bad.span()), format!("shards must be 1 to {}", limits::SHARDS)));
        }

        let mut free = machines_in(text, file.zones.get_ref())?;

        let mut catalogue = Vec::new();
        if let Some(addrs) = &file.catalogue {
            let take =
                |addr: &Spanned<String>| take_or_add(&mut free, addr.get_ref(), line(addr.span()));
            catalogue.extend(addrs.get_ref().iter().map(take));
            check_addresses(&catalogue)?;
            check_partition(&catalogue, 3)
                .map_err(|why| (line(addrs.span()), format!("in the catalogue, {why}")))?;
        }

        let mut partitions = Vec::new();
        for Listed { nodes } in &file.partition {
            let take = |addr: &Spanned<String>| {
                let index = free.iter().position(|machine| machine.addr == *addr.get_ref());
                let why = || format!("{addr} is in no zone, or is already in a partition");
                Ok(free.remove(index.ok_or_else(|| (line(addr.span()), why()))?))
            };
            let machines = nodes.get_ref().iter().map(take).collect::<Result<Vec<_>, Mistake>>()?;
            let copies = if machines.len() == 1 { 1 } else { replicas };
            check_partition(&machines, copies).map_err(|why| (line(nodes.span()), why))?;
            partitions.push(machines);
        }
        let listed = partitions.len();
        partitions.extend(place(free, replicas).map_err(|why| (line(file.zones.span()), why))?);
        if partitions.is_empty() {
            return Err((line(file.zones.span()), "the zones have no nodes".into()));
        }
        let (cluster, shards) = (file.cluster.into_inner(), file.shards.map(Spanned::into_inner));
        Ok(Self { cluster, shards, partitions, listed, catalogue, groups: false })
    }
}

/// Places a region's nodes in threes. The same file always gives the same ones.
pub fn parse_region(text: &str) -> Result<Vec<Vec<Machine>>, Mistake> {
    let RegionFile { zones } = read(text)?;
    let at_zones = |why: String| (line_of(text, zones.span()), why);
    let trios = place(machines_in(text, zones.get_ref())?, 3).map_err(at_zones)?;
    if trios.is_empty() { Err(at_zones("the zones have no nodes".into())) } else { Ok(trios) }
}

fn line_of(text: &str, at: std::ops::Range<usize>) -> usize {
    1 + text[..at.start].matches('\n').count()
}

fn read<T: DeserializeOwned>(text: &str) -> Result<T, Mistake> {
    toml::from_str(text).map_err(|error| {
        (error.span().map_or(1, |at| line_of(text, at)), error.message().to_owned())
    })
}

/// The nodes of `zones`, in the order of `text`.
fn machines_in(text: &str, zones: &Zones) -> Result<Vec<Machine>, Mistake> {
    let mut machines = Vec::new();
    for (zone, addrs) in zones {
        machines.extend(addrs.iter().map(|addr| Machine {
            addr: addr.get_ref().clone(),
            zone: zone.clone(),
            line: Some(line_of(text, addr.span())),
        }));
    }
    machines.sort_by_key(|machine| machine.line);
    let first = machines.first().and_then(|machine| machine.line).unwrap_or(1);
    check_spelling([], zones.keys().map(String::as_str)).map_err(|why| (first, why))?;
    check_addresses(&machines).map(|()| machines)
}

impl Machine {
    /// The one at `addr`, in whichever zone it is.
    pub fn anywhere(addr: &str) -> Self {
        Self { addr: addr.into(), zone: addr.into(), line: None }
    }

    /// Whether it was given a zone. Any other has its address there.
    pub fn has_zone(&self) -> bool {
        self.zone != self.addr
    }
}

impl From<&Host> for Machine {
    fn from(host: &Host) -> Self {
        Self { addr: host.addr.clone(), zone: host.zone.clone(), line: None }
    }
}

impl std::fmt::Display for Machine {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.line {
            Some(line) => write!(formatter, "{} (line {line})", self.addr),
            None => formatter.write_str(&self.addr),
        }
    }
}

/// Accepts a `HOST:PORT` that another machine could dial.
pub fn parse_address(text: &str) -> Result<String, String> {
    let reachable = |host: &str| {
        let ip = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
        let plain = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        ip.map_or(!host.is_empty() && host.chars().all(plain), |ip| !ip.is_unspecified())
    };
    match text.rsplit_once(':') {
        Some((host, port)) if reachable(host) && port.parse::<u16>().is_ok_and(|it| it > 0) => {
            Ok(text.to_owned())
        }
        _ => Err(format!("\"{text}\" is no address to reach a node at: write one like db1:7400")),
    }
}

/// Reads a node as a command's argument names it.
pub fn parse_machine(text: &str) -> Result<Machine, String> {
    let (zone, addr) = text.split_once('=').ok_or("write ZONE=HOST:PORT, as in east=db7:7400")?;
    Ok(Machine { addr: parse_address(addr)?, zone: zone.to_owned(), line: None })
}

/// Takes the machine at `addr` out of its zone. If it is in none, it is a zone of its own.
fn take_or_add(free: &mut Vec<Machine>, addr: &str, line: usize) -> Machine {
    match free.iter().position(|machine| machine.addr == addr) {
        Some(index) => free.remove(index),
        None => Machine { line: Some(line), ..Machine::anywhere(addr) },
    }
}

fn check_addresses(machines: &[Machine]) -> Result<(), Mistake> {
    let mut seen = HashMap::new();
    for Machine { addr, line, .. } in machines {
        let line = line.unwrap_or_default();
        parse_address(addr).map_err(|why| (line, why))?;
        if let Some(first) = seen.insert(addr, line) {
            return Err((line, format!("{addr} is already on line {first}")));
        }
    }
    Ok(())
}

/// Checks that a partition has `replicas` nodes, and survives the loss of any zone.
pub fn check_partition(machines: &[Machine], replicas: usize) -> Result<(), String> {
    if machines.len() != replicas {
        return Err(format!("a partition has {replicas} nodes, but this has {}", machines.len()));
    }
    for (index, one) in machines.iter().enumerate() {
        for other in &machines[..index] {
            if one.addr == other.addr {
                return Err(format!("{} is named twice", one.addr));
            }
            if are_one_zone(&one.zone, &other.zone) {
                return Err(format!(
                    "{} and {} are both in zone \"{}\": each copy needs a zone of its own",
                    other.addr, one.addr, one.zone
                ));
            }
        }
    }
    Ok(())
}

/// Forms partitions, always from the zones that have most nodes left. That succeeds whenever any
/// placement does: when no zone has more nodes than there are partitions.
pub(super) fn place(machines: Vec<Machine>, replicas: usize) -> Result<Vec<Vec<Machine>>, String> {
    if replicas == 1 {
        return Ok(machines.into_iter().map(|machine| vec![machine]).collect());
    }
    let (nodes, count) = (machines.len(), machines.len() / replicas);
    if nodes % replicas != 0 {
        return Err(format!("{nodes} nodes do not make whole partitions of {replicas}"));
    }
    let mut by_name: BTreeMap<String, VecDeque<Machine>> = BTreeMap::new();
    for machine in machines {
        by_name.entry(machine.zone.clone()).or_default().push_back(machine);
    }
    if let Some((zone, crowd)) = by_name.iter().find(|(_, zone)| zone.len() > count) {
        return Err(format!(
            "zone \"{zone}\" has {} of the {nodes} nodes to place, so a partition would have two \
             copies there: no zone may have more than {count}. With no real zones, name racks or \
             machines instead",
            crowd.len()
        ));
    }
    let mut zones: Vec<_> = by_name.into_values().collect();
    let next = |number| {
        zones.sort_by_key(|zone| std::cmp::Reverse(zone.len()));
        let mut chosen: Vec<_> =
            zones.iter_mut().take(replicas).flat_map(VecDeque::pop_front).collect();
        // The first node leads at first, so the zones take turns.
        chosen.rotate_left(number % replicas);
        chosen
    };
    Ok((0..count).map(next).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn zones(sizes: &[usize]) -> String {
        let zone = |(zone, &size)| {
            let addrs: Vec<_> = (0..size).map(|node| format!("h{zone}-{node}:7400")).collect();
            format!("z{zone} = {addrs:?}\n")
        };
        format!(
            "cluster = 'c'\n[zones]\n{}",
            sizes.iter().enumerate().map(zone).collect::<String>()
        )
    }

    #[test]
    fn copies_land_in_different_zones_whenever_they_can() {
        for code in 1..6usize.pow(5) {
            let sizes: Vec<_> = (0..5).map(|digit| code / 6usize.pow(digit) % 6).collect();
            let nodes: usize = sizes.iter().sum();
            let possible = nodes.is_multiple_of(3) && sizes.iter().all(|size| size * 3 <= nodes);
            let placed = Topology::parse(&zones(&sizes));
            assert_eq!(placed.is_ok(), possible, "{sizes:?}");
            for topology in placed.iter() {
                assert_eq!(topology.partitions.len() * 3, nodes);
                assert!(topology.partitions.iter().all(|it| check_partition(it, 3).is_ok()));
            }
        }
    }

    #[test]
    fn listed_partitions_come_first_in_a_file_as_windows_saves_it() {
        let listed = "[[partition]]\nnodes = ['h2-1:7400', 'h0-1:7400', 'h1-0:7400']";
        let text = format!("\u{feff}{}\n{listed}", zones(&[2, 2, 2])).replace('\n', "\r\n");
        let topology = Topology::parse(&text).unwrap();
        let addrs =
            |at: usize| topology.partitions[at].iter().map(|it| &*it.addr).collect::<Vec<_>>();
        assert_eq!(addrs(0), ["h2-1:7400", "h0-1:7400", "h1-0:7400"]);
        assert_eq!(addrs(1), ["h0-0:7400", "h1-1:7400", "h2-0:7400"]);
    }

    #[test]
    fn a_listed_partition_may_be_a_lone_node_among_replicated_ones() {
        let text = format!("{}[[partition]]\nnodes = ['h0-1:7400']", zones(&[2, 1, 1]));
        let partitions = Topology::parse(&text).unwrap().partitions;
        assert_eq!(Vec::from_iter(partitions.iter().map(Vec::len)), [1, 3]);
    }

    #[test]
    fn the_catalogue_s_nodes_may_be_in_zones_or_not() {
        let text = format!("catalogue = ['h0-0:7400', 'b:1', 'c:1']\n{}", zones(&[2, 1, 1]));
        let Topology { catalogue, partitions, .. } = Topology::parse(&text).unwrap();
        assert_eq!(Vec::from_iter(catalogue.iter().map(|it| &it.zone)), ["z0", "b:1", "c:1"]);
        assert_eq!(partitions.concat().len(), 3);
    }

    #[test]
    fn mistakes_are_named_by_line() {
        let good = zones(&[2, 2, 2]);
        let listing = |nodes| format!("{good}[[partition]]\nnodes = {nodes}");
        for (text, line, words) in [
            (format!("replica = 3\n{good}"), 1, "unknown field"),
            (format!("\nreplicas = 2\n{good}"), 2, "must be 3"),
            (format!("shards = 0\n{good}"), 1, "1 to 65536"),
            (good.replace("h1-1:7400", "h1-1"), 4, "no address"),
            (good.replace("h1-1", "0.0.0.0"), 4, "no address"),
            (good.replace("h2-0", "h0-1"), 5, "already on line 3"),
            (format!("catalogue = []\n{good}"), 1, "has 3 nodes"),
            (format!("catalogue = ['a:1',\n'a:1', 'b:1']\n{good}"), 2, "already on line 1"),
            (format!("catalogue = ['a', 'b:1', 'c:1']\n{good}"), 1, "no address"),
            (format!("catalogue = ['h0-0:7400', 'h0-1:7400', 'c:1']\n{good}"), 1, "both in zone"),
            (good.replace("z1", "Z0"), 3, "name one zone"),
            (zones(&[2, 1, 1]), 2, "whole partitions"),
            (zones(&[3, 2, 1]), 2, "zone \"z0\" has 3"),
            (zones(&[]), 2, "no nodes"),
            (listing("['h0-0:7400', 'h0-1:7400', 'h1-0:7400']"), 7, "both in zone"),
            (listing("['h0-0:7400', 'h1-0:7400']"), 7, "has 3 nodes"),
            (listing("[\n'h9:7400']"), 8, "in no zone"),
        ] {
            let (found, why) = Topology::parse(&text).unwrap_err();
            assert!(found == line && why.contains(words), "line {found}: {why}\n{text}");
        }
    }
}
