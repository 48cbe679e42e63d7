//! A framed message in pieces, so that its large values need no copy.

use prost::Message;
use prost::bytes::buf::UninitSlice;
use prost::bytes::{Buf, BufMut, Bytes, BytesMut};

/// A smaller value is copied.
const LARGE: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Rope {
    pieces: Vec<Bytes>,
    /// What follows those, while it is being written.
    open: BytesMut,
}

impl Rope {
    /// It keeps alive whatever the large values in `message` are slices of.
    pub fn framing(message: &impl Message) -> Self {
        let mut rope = Self::default();
        rope.put_u8(0);
        rope.put_u32(message.encoded_len() as u32);
        message.encode_raw(&mut rope);
        rope.cut();
        rope
    }

    pub fn len(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    /// Its bytes from `start` on.
    pub fn after(&self, mut start: usize) -> impl Iterator<Item = &[u8]> {
        self.pieces.iter().map(move |piece| {
            let skipped = start.min(piece.len());
            start -= skipped;
            &piece[skipped..]
        })
    }

    fn cut(&mut self) {
        self.pieces.push(std::mem::take(&mut self.open).freeze());
    }
}

impl From<Bytes> for Rope {
    fn from(framed: Bytes) -> Self {
        Self { pieces: vec![framed], open: BytesMut::new() }
    }
}

#[expect(unsafe_code, reason = "prost writes only to this trait")]
// SAFETY: all that can be unsound is left to `open`.
unsafe impl BufMut for Rope {
    fn remaining_mut(&self) -> usize {
        self.open.remaining_mut()
    }

    unsafe fn advance_mut(&mut self, count: usize) {
        // SAFETY: the caller has written so many bytes to the chunk that `open` gave.
        unsafe { self.open.advance_mut(count) }
    }

    fn chunk_mut(&mut self) -> &mut UninitSlice {
        self.open.chunk_mut()
    }

    fn put<T: Buf>(&mut self, mut value: T) {
        if value.remaining() < LARGE {
            return self.open.put(value);
        }
        self.cut();
        self.pieces.push(value.copy_to_bytes(value.remaining()));
    }
}

#[test]
fn it_has_the_bytes_of_a_frame_and_shares_the_large_values() {
    use shardroot_wire::pb;
    let value = Bytes::from(vec![7; LARGE]);
    let entry = |value| pb::Entry { key: "k".into(), value, version: 3 };
    let entries = [value.clone(), value.slice(1..), value.clone()].map(entry).into();
    let page = pb::Page { entries, cursor: None };
    let (rope, framed) = (Rope::framing(&page), crate::net::frame(&page));
    for start in [0, 3, LARGE, 2 * LARGE + 100, rope.len()] {
        assert!(rope.after(start).flatten().eq(&framed[start..]));
    }
    assert_eq!(rope.after(0).filter(|it| it.as_ptr() == value.as_ptr()).count(), 2);
}
