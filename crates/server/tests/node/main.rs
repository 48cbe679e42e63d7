//! Nodes and clients on real sockets and disks.

mod api;
mod bad_input;
mod connections;
mod damage;
mod failover;
mod history;
mod load;
mod monitor;
mod overload;
mod proxy;
mod retries;
mod returned;
mod support;
mod tls;
