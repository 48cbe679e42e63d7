//! A URL's parameters. One that is unknown or repeated is a mistake, as a request's field is.

use std::fmt::Display;
use std::str::FromStr;

use percent_encoding::percent_decode_str;
use shardroot_store::Bytes;

use super::reply::Trouble;

type Result<T> = std::result::Result<T, Trouble>;

/// Those that have not been taken.
pub struct Query<'a>(Vec<(&'a str, Bytes)>);

impl<'a> Query<'a> {
    pub fn new(text: &'a str) -> Self {
        let decode = |pair: &'a str| {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            (name, percent_decode_str(&value.replace('+', " ")).collect())
        };
        Self(text.split('&').filter(|it| !it.is_empty()).map(decode).collect())
    }

    pub fn all(&mut self, name: &str) -> Vec<Bytes> {
        self.0.extract_if(.., |it| it.0 == name).map(|it| it.1).collect()
    }

    pub fn one(&mut self, name: &str) -> Result<Option<Bytes>> {
        match &self.all(name)[..] {
            [_, _, ..] => Err(Trouble::invalid(format!("give `{name}` only once"))),
            values => Ok(values.first().cloned()),
        }
    }

    pub fn parsed<T, E: Display>(
        &mut self,
        name: &str,
        parse: impl Fn(&str) -> std::result::Result<T, E>,
    ) -> Result<Option<T>> {
        self.one(name)?.map(|value| parse_as(name, &value, parse)).transpose()
    }

    pub fn numbers<T: FromStr<Err: Display>>(&mut self, name: &str) -> Result<Vec<T>> {
        self.all(name).iter().map(|value| parse_as(name, value, str::parse)).collect()
    }

    pub fn flag(&mut self, name: &str) -> Result<bool> {
        let parse = |text: &str| match text {
            "" | "true" | "1" => Ok(true),
            "false" | "0" => Ok(false),
            _ => Err("give true or false"),
        };
        Ok(self.parsed(name, parse)?.unwrap_or(false))
    }

    /// Fails unless all have been taken.
    pub fn finish(self) -> Result<()> {
        let unknown = |name| format!("this path takes no parameter `{name}`: see /openapi.json");
        self.0.first().map_or(Ok(()), |it| Err(Trouble::invalid(unknown(it.0))))
    }
}

fn parse_as<T, E: Display>(
    name: &str,
    value: &[u8],
    parse: impl Fn(&str) -> std::result::Result<T, E>,
) -> Result<T> {
    parse(&String::from_utf8_lossy(value))
        .map_err(|why| Trouble::invalid(format!("`{name}`: {why}")))
}
