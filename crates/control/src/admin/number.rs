//! A partition's number as commands read and print it, where the catalogue's is a word.

use serde::{Serialize, Serializer};

use crate::map::CATALOGUE;

const WORD: &str = "catalogue";

/// A number for JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Number(pub u32);

impl Serialize for Number {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            CATALOGUE => serializer.serialize_str(WORD),
            number => serializer.serialize_u32(number),
        }
    }
}

/// Reads an argument.
pub fn parse(text: &str) -> Result<u32, &'static str> {
    match text {
        WORD => Ok(CATALOGUE),
        _ => text.parse().or(Err("give a partition's number, or `catalogue`")),
    }
}
