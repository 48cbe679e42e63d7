//! What a sender may still send, and when it is told of more.

use std::io;

use super::violation;

pub struct Window {
    left: usize,
    /// Taken by the reader, and not yet given back.
    owed: usize,
    /// What it grows by with its first credit.
    growth: usize,
}

impl Window {
    pub fn new(size: u32) -> Self {
        Self { left: size as usize, owed: 0, growth: 0 }
    }

    /// One that doubles once it has been seen to be busy, at no cost in packets.
    pub fn growing(size: u32) -> Self {
        Self { growth: size as usize, ..Self::new(size) }
    }

    pub fn receive(&mut self, bytes: usize) -> io::Result<()> {
        self.left =
            self.left.checked_sub(bytes).ok_or_else(|| violation("more than its window"))?;
        Ok(())
    }

    pub fn release(&mut self, bytes: usize) {
        self.owed += bytes;
    }

    /// The credit to send now. It gets a packet of its own only once it would double what is left.
    /// Beside data it goes sooner, so requests that are answered never come to that.
    pub fn grant(&mut self, is_beside_data: bool) -> Option<u32> {
        let weight = if is_beside_data { 7 } else { 1 };
        (self.owed > 0 && weight * self.owed >= self.left).then(|| {
            self.owed += std::mem::take(&mut self.growth);
            self.left += self.owed;
            std::mem::take(&mut self.owed) as u32
        })
    }
}
