//! `shardroot gateway`

use anyhow::{Result, ensure};
use futures_util::future::OptionFuture;
use serde_json::json;
use shardroot_client::Config;
use shardroot_server::Port;

use crate::args::{Remote, Size};
use crate::gateway::{Gateway, LEAST_MEMORY, Settings};
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
#[command(mut_arg("addr", |addr| addr.required(true)))]
pub struct Args {
    /// Where to listen. Port 0 picks a port
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7480")]
    listen: String,
    /// Also serve metrics, liveness and readiness here, with no TLS
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    /// A domain name that callers reach it by without TLS. Addresses and names with no dot need none
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    host: Vec<String>,
    /// The memory for connections, requests and answers. Beyond it, callers are told to slow down
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    memory: Size,
    #[command(flatten)]
    remote: Remote,
    /// Listen beyond loopback without TLS, open to anyone who can connect
    #[arg(long, help_heading = "TLS")]
    insecure: bool,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { listen, metrics, host: mut hosts, memory, remote, insecure } = args;
    ensure!(memory.0 >= LEAST_MEMORY, "--memory must be at least {}", Size(LEAST_MEMORY));
    hosts.extend(listen.rsplit_once(':').map(|(name, _)| name.into()));
    let (stop, tls) = (runtime::stop_signal()?, remote.tls.load()?);
    let serve = async move {
        let port = Port::open(&listen, tls.is_some() || insecure).await?;
        let metrics = OptionFuture::from(metrics.as_deref().map(|it| Port::open(it, true)));
        let metrics = metrics.await.transpose()?;
        let timeout = remote.timeout.map_or(Config::default().timeout, |it| it.0);
        let settings = Settings { tls, hosts, memory: memory.0 as usize, timeout };
        let mut stop = Box::pin(stop);
        let gateway = tokio::select! {
            client = remote.connect_to_show() => Gateway::new(client?, settings),
            () = &mut stop => return Ok(()),
        };
        let mut ready = json!({"addr": port.addr()});
        metrics.iter().for_each(|port| ready["metrics"] = json!(port.addr()));
        tracing::info!(addr = %port.addr(), "serving");
        // It neither waits for a reader nor stops for want of one.
        std::thread::spawn(move || out.line(&ready));
        gateway.serve(port, metrics, stop).await;
        Ok(())
    };
    runtime::block_on(runtime::get().spawn(serve))?
}
