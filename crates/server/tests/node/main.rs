//! Nodes and clients on real sockets and disks.

mod api;
mod bad_input;
mod catching_up;
mod cold;
mod connections;
mod damage;
mod dates;
mod failover;
mod feeds;
#[path = "../../../disk/src/ring/forbid.rs"]
mod forbid;
mod history;
mod load;
mod monitor;
mod order;
mod overload;
mod proxied;
mod proxy;
mod purge;
mod reruns;
mod retries;
mod returned;
mod rollback;
mod scans;
mod strangers;
mod support;
mod tls;
mod trio;
mod uploads;
