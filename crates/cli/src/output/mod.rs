//! Results, on standard output: JSON Lines for programs, text for people.

mod parallel;

use std::io::{self, BufWriter, IsTerminal, StdoutLock, Write};

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;

pub use parallel::PartLines;

/// Where a command prints its results.
#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
    partition: Option<u32>,
}

#[derive(Serialize)]
pub(crate) struct InPartition<'a, T> {
    #[serde(flatten)]
    pub result: &'a T,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition: Option<u32>,
}

/// Prints many lines with few system calls. Flush it before waiting for anything, and at the end.
pub struct Lines<W = BufWriter<StdoutLock<'static>>> {
    json: bool,
    writer: W,
}

/// Where a feed's lines go.
pub(crate) trait Sink {
    /// Adds a line.
    fn push(&mut self, line: &impl Serialize) -> Result<()>;

    /// Hands everything so far to the reader.
    async fn flush(&mut self) -> Result<()>;

    /// Says that the keys of a snapshot are about to be asked for.
    fn begin_snapshot(&mut self) {}
}

impl Sink for Lines {
    fn push(&mut self, line: &impl Serialize) -> Result<()> {
        Lines::push(self, line)
    }

    async fn flush(&mut self) -> Result<()> {
        Lines::flush(self)
    }
}

/// The program that read standard output has closed it.
#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
pub struct ReaderGone;

impl Output {
    pub(crate) fn new(json: bool) -> Self {
        Self { json: json || !io::stdout().is_terminal(), partition: None }
    }

    /// Makes [`line`](Self::line) and [`line_as`](Self::line_as) name the partition, if there is one.
    pub fn in_partition(self, partition: Option<u32>) -> Self {
        Self { partition, ..self }
    }

    /// Whether results are JSON Lines.
    pub fn is_json(self) -> bool {
        self.json
    }

    /// Prints one result and flushes it. People see its fields as `name: value`.
    pub fn line(self, result: &impl Serialize) -> Result<()> {
        self.line_as(result, || fields(result))
    }

    /// Prints one result and flushes it. People see `text` instead.
    pub fn line_as(self, result: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        let mut lines = self.lines();
        match self.partition {
            Some(partition) => lines
                .push_as(&InPartition { result, partition: self.partition }, || {
                    format!("partition: {partition}  {}", text())
                })?,
            None => lines.push_as(result, text)?,
        }
        lines.flush()
    }

    /// Prints bytes as they are, for people and programs alike.
    pub fn raw(self, bytes: &[u8]) -> Result<()> {
        let mut lines = self.lines();
        lines.writer.write_all(bytes).map_err(write_error)?;
        lines.flush()
    }

    /// Starts printing many results.
    pub fn lines(self) -> Lines {
        Lines { json: self.json, writer: BufWriter::with_capacity(64 << 10, io::stdout().lock()) }
    }
}

impl<W: Write> Lines<W> {
    /// Adds a result. People see its fields as `name: value`.
    pub fn push(&mut self, result: &impl Serialize) -> Result<()> {
        self.push_as(result, || fields(result))
    }

    /// Adds a result. People see `text` instead.
    pub fn push_as(
        &mut self,
        result: &impl Serialize,
        text: impl FnOnce() -> String,
    ) -> Result<()> {
        let written = if self.json {
            serde_json::to_writer(&mut self.writer, result).map_err(io::Error::from)
        } else {
            self.writer.write_all(text().as_bytes())
        };
        written.and_then(|()| self.writer.write_all(b"\n")).map_err(write_error)
    }

    /// Hands everything so far to the reader.
    pub fn flush(&mut self) -> Result<()> {
        self.writer.flush().map_err(write_error)
    }
}

fn write_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => ReaderGone.into(),
        _ => anyhow::Error::from(error).context("cannot write to standard output"),
    }
}

fn fields(result: &impl Serialize) -> String {
    text(&serde_json::to_value(result).unwrap_or_default())
}

/// Fields on one line, and below it each object of a list on a line of its own.
fn text(value: &Value) -> String {
    let is_table = |value: &Value| value.get(0).is_some_and(Value::is_object);
    match value {
        Value::Object(fields) => {
            let mut fields: Vec<_> = fields.iter().collect();
            fields.sort_by_key(|(_, value)| is_table(value));
            let field = |(name, value)| format!("{name}: {}", text(value));
            fields.into_iter().map(field).collect::<Vec<_>>().join("  ")
        }
        Value::Array(rows) if is_table(value) => {
            rows.iter().flat_map(|row| ["\n  ".into(), text(row)]).collect()
        }
        Value::Array(items) => {
            format!("[{}]", items.iter().map(text).collect::<Vec<_>>().join(", "))
        }
        // Stored text must not be able to send escape sequences to a terminal.
        Value::String(string) if !string.contains(char::is_control) => string.clone(),
        other => other.to_string(),
    }
}

/// An error and its causes, without the causes that an outer message already quotes.
pub(crate) fn explain(error: &anyhow::Error) -> String {
    error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}
