//! Reads request lines from a file or a pipe.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read};

use shardroot_store::limits;

use super::Line;
use crate::text::Text;

/// Room for the largest commit with every byte escaped as `\u0000`, and its punctuation.
const LINE_BYTES: usize = 7 * limits::COMMIT_BYTES;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The requests in a stream of JSON Lines. A mistake in one line does not affect the next.
pub struct Input<R> {
    reader: BufReader<Text<R>>,
    line: Vec<u8>,
    number: u64,
}

/// A line that is not a request.
#[derive(Debug, thiserror::Error)]
pub struct Mistake {
    line: u64,
    cause: String,
}

impl<R: Read> Input<R> {
    /// Reads UTF-8, or UTF-16 if a byte order mark says so.
    pub fn new(source: R) -> Self {
        Self { reader: Text::buffered(source), line: Vec::new(), number: 0 }
    }

    /// The next line that is not blank, or `None` at the end.
    pub fn read(&mut self) -> io::Result<Option<Result<Line, Mistake>>> {
        self.read_with(Line::parse)
    }

    /// As [`read`](Self::read), for lines that `parse` understands.
    pub fn read_with<T>(
        &mut self,
        parse: impl Fn(&[u8]) -> Result<T, String>,
    ) -> io::Result<Option<Result<T, Mistake>>> {
        loop {
            self.line.clear();
            self.number += 1;
            let mut bounded = self.reader.by_ref().take(LINE_BYTES as u64);
            let parsed = match bounded.read_until(b'\n', &mut self.line)? {
                0 => return Ok(None),
                LINE_BYTES if !self.line.ends_with(b"\n") => {
                    self.reader.skip_until(b'\n')?;
                    Err(format!("commit too large: the limit is {} bytes", limits::COMMIT_BYTES))
                }
                // Files that were joined end to end have marks in the middle too.
                _ => match without_mark(&self.line) {
                    text if text.trim_ascii().is_empty() => continue,
                    text => parse(text.trim_ascii_end()),
                },
            };
            return Ok(Some(parsed.map_err(|cause| self.mistake(cause))));
        }
    }

    /// Blames the line that was read last.
    pub fn mistake(&self, cause: impl ToString) -> Mistake {
        Mistake { line: self.number, cause: cause.to_string() }
    }
}

pub fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text)
}

impl fmt::Display for Mistake {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}: {}", self.line, self.cause)
    }
}
