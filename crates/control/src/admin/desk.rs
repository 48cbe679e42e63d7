//! All that a command takes from the machine that it runs on.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures_util::future::BoxFuture;
use tonic::transport::Channel;

use super::fleet::Report;

/// An operator's machine.
pub trait Desk: Send + Sync {
    /// A connection to a node. Unless it `is_timed`, it has no limits of its own.
    fn channel(&self, addr: &str, is_timed: bool) -> Result<Channel>;
    /// Ends once `addr` has been looked up, or cannot be.
    fn look_up<'a>(&'a self, addr: &'a str) -> BoxFuture<'a, ()>;
    /// An address for each of the nodes that have this one's name.
    fn nodes_named<'a>(&'a self, addr: &'a str) -> BoxFuture<'a, Vec<String>>;
    /// Runs surveys on another core, if there is one.
    fn apart(&self, surveys: BoxFuture<'static, Surveys>) -> BoxFuture<'static, Result<Surveys>>;

    /// The time since some start. It never goes back.
    fn monotonic(&self) -> Duration;
    fn wall(&self) -> SystemTime;
    fn sleep(&self, span: Duration) -> BoxFuture<'static, ()>;
    /// As `sleep`, but the time that this machine was too busy to listen does not count in full.
    fn silence(&self, span: Duration) -> BoxFuture<'static, ()>;
    fn random(&self) -> u64;

    /// Shows progress until the bar is dropped.
    fn bar(&self, label: &str, counts: Counts) -> Box<dyn Bar>;
}

/// The reports of each of some partitions.
pub type Surveys = Vec<Vec<Report>>;

/// Makes a private folder, which is gone once it is dropped.
pub type Scratch = fn() -> Result<Folder>;
pub type Folder = Box<dyn AsRef<Path> + Send + Sync>;

/// What a [`Bar`] counts.
pub enum Counts {
    Bytes,
    Items(u64),
    Nothing,
}

/// Shows an operator how far a command has come.
pub trait Bar {
    fn set(&self, done: u64, total: u64);
    fn add(&self, done: u64, total: u64);
    fn say(&self, note: String);
}
