//! Nodes and clients on real sockets and disks.

mod api;
mod bad_input;
mod connections;
mod damage;
mod dates;
mod failover;
mod feeds;
mod history;
mod load;
mod monitor;
mod order;
mod overload;
mod proxy;
mod purge;
mod retries;
mod returned;
mod rollback;
mod scans;
mod strangers;
mod support;
mod tls;
mod trio;
mod uploads;
