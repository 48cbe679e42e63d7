//! Text as people save it: UTF-8, or UTF-16 if a byte order mark says so.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::{Decoder, DecoderResult, UTF_8};

const BUFFER_BYTES: usize = 256 << 10;
/// No UTF-8 has this byte.
const MALFORMED: u8 = 0xff;

/// Gives UTF-8, in which what was malformed still is. A replacement character would pass for the
/// user's own text, and make two keys one.
pub struct Text<R> {
    source: BufReader<R>,
    decoder: Decoder,
    has_ended: bool,
}

impl<R: Read> Text<R> {
    pub fn buffered(source: R) -> BufReader<Self> {
        let source = BufReader::with_capacity(BUFFER_BYTES, source);
        let text = Self { source, decoder: UTF_8.new_decoder(), has_ended: false };
        BufReader::with_capacity(BUFFER_BYTES, text)
    }
}

impl<R: Read> Read for Text<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        assert!(out.len() > char::MAX_LEN_UTF8, "a character and a mark must fit");
        let room = out.len() - 1;
        while !self.has_ended {
            let input = self.source.fill_buf()?;
            let is_last = input.is_empty();
            let (result, read, written) =
                self.decoder.decode_to_utf8_without_replacement(input, &mut out[..room], is_last);
            self.source.consume(read);
            if let DecoderResult::Malformed(..) = result {
                out[written] = MALFORMED;
                return Ok(written + 1);
            }
            self.has_ended = is_last && result == DecoderResult::InputEmpty;
            if written > 0 {
                return Ok(written);
            }
        }
        Ok(0)
    }
}
