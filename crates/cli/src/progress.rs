//! Progress bars, on standard error. They draw nothing unless that is a terminal.

use std::io::IsTerminal;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// A bar that counts bytes.
pub fn bytes(label: &str, total: u64) -> ProgressBar {
    bar(label, Some(total), "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} eta {eta} {msg}")
}

/// A bar that counts things.
pub fn items(label: &str, total: u64) -> ProgressBar {
    bar(label, Some(total), "{wide_bar} {human_pos}/{human_len} {msg}")
}

/// A spinner, for work of unknown length.
pub fn spinner(label: &str) -> ProgressBar {
    bar(label, None, "{spinner} {elapsed} {msg}")
}

/// Hides `bar` if results are going to the terminal too, where it would draw over them.
pub fn beside_results(bar: ProgressBar) -> ProgressBar {
    if std::io::stdout().is_terminal() { ProgressBar::hidden() } else { bar }
}

fn bar(label: &str, total: Option<u64>, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{prefix}} {template}"))
        .expect("the templates above are well formed");
    let bar = total
        .map_or_else(ProgressBar::new_spinner, ProgressBar::new)
        .with_style(style)
        .with_prefix(label.to_owned())
        .with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar
}
