//! Takes a message's fields in place, several times as fast as the generated code.
//!
//! It knows only fields in the order that encoders write them, and gives up on anything else. So prost
//! still judges all that is odd or malformed.

use shardroot_types::Bytes;

use crate::pb;

/// The fields that are left of a message, which lies within `whole`.
pub(crate) struct Fields<'a> {
    whole: &'a Bytes,
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    pub fn of(message: &'a Bytes) -> Self {
        Self { whole: message, rest: message }
    }

    /// The bytes that have not been taken.
    pub fn left(&self) -> usize {
        self.rest.len()
    }

    /// That of the next field, if it is at most 15.
    pub fn next_number(&self) -> Option<u8> {
        Some(self.rest.first()? >> 3)
    }

    /// Takes the key of the next field, if that is the one. No number here is above 15.
    fn is_next(&mut self, number: u8, wire_type: u8) -> bool {
        let is_next = self.rest.first() == Some(&(number << 3 | wire_type));
        self.rest = &self.rest[usize::from(is_next)..];
        is_next
    }

    fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..63).step_by(7) {
            let byte = *self.rest.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        // A scan with no limit on its bytes has the highest bit.
        let last = self.rest.split_off_first().filter(|&&last| last <= 1)?;
        Some(value | u64::from(*last) << 63)
    }

    // Each of these gives `None` if the field is malformed, and `Some(None)` if it is not next.

    pub fn number(&mut self, number: u8) -> Option<Option<u64>> {
        if self.is_next(number, 0) { self.varint().map(Some) } else { Some(None) }
    }

    pub fn fixed(&mut self, number: u8) -> Option<Option<u64>> {
        let take = |rest: &mut &[u8]| rest.split_off(..8)?.try_into().ok().map(u64::from_le_bytes);
        if self.is_next(number, 1) { take(&mut self.rest).map(Some) } else { Some(None) }
    }

    pub fn nested(&mut self, number: u8) -> Option<Option<Self>> {
        if !self.is_next(number, 2) {
            return Some(None);
        }
        let len = self.varint()?.try_into().ok()?;
        Some(Some(Self { whole: self.whole, rest: self.rest.split_off(..len)? }))
    }

    /// A request's group. It may come in pieces, since a client puts the tenure in a second one.
    pub fn group(&mut self) -> Option<Option<pb::Group>> {
        let mut whole: Option<pb::Group> = None;
        while let Some(mut piece) = self.nested(15)? {
            let group = whole.get_or_insert_default();
            if let Some(name) = piece.nested(1)? {
                group.name = name.share();
            }
            while let Some(lane) = piece.nested(2)? {
                group.lanes.push(lane.share());
            }
            group.tenure = piece.number(3)?.unwrap_or(group.tenure);
            piece.end(())?;
        }
        Some(whole)
    }

    /// Every message that names a shard has it first.
    pub fn shard(&mut self) -> Option<u32> {
        self.number(1)?.unwrap_or(0).try_into().ok()
    }

    pub fn bytes(&mut self, number: u8) -> Option<Bytes> {
        Some(self.nested(number)?.map(|it| it.share()).unwrap_or_default())
    }

    pub fn share(&self) -> Bytes {
        self.whole.slice_ref(self.rest)
    }

    pub fn end<T>(self, decoded: T) -> Option<T> {
        self.rest.is_empty().then_some(decoded)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    /// Copies of `encoded`, each damaged in one place.
    pub fn damage(encoded: &[u8], rng: &mut fastrand::Rng) -> impl Iterator<Item = Vec<u8>> {
        (0..encoded.len().min(20)).map(|_| {
            let (mut changed, at) = (encoded.to_vec(), rng.usize(..encoded.len()));
            match rng.u8(..4) {
                0 => changed[at] ^= 1 << rng.u8(..8),
                1 => changed[at] = rng.u8(..),
                2 => changed.truncate(at),
                _ => changed.extend(&encoded[at..]),
            }
            changed
        })
    }
}
