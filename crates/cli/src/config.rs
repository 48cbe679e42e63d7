//! A node's config file. Its keys are the flags of `serve`, so the two cannot drift apart.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail};
use clap::{Arg, ArgAction, Command, ValueHint};
use shardroot_backup::is_url;
use toml::{Spanned, Value};

use crate::text::Text;

/// Makes the file's settings the defaults of `serve`, so that flags still win.
pub fn apply(mut cli: Command, file: &Path) -> Result<Command> {
    let text = read_text(file)?;
    let settings: BTreeMap<Spanned<String>, Value> =
        toml::from_str(&text).with_context(|| format!("{} is not valid TOML", file.display()))?;

    let mut seen = Vec::new();
    for (key, value) in settings {
        let line = text[..key.span().start].matches('\n').count() + 1;
        let place = || format!("{} line {line}", file.display());
        let flag = find(&cli, key.get_ref()).with_context(place)?;
        let value = spell(&flag, value, file).with_context(place)?;
        if seen.contains(&flag) {
            bail!("{}: `{key}` is set twice", place());
        }
        let set = |flag: Arg| flag.default_value(value);
        cli = match flag.is_global_set() {
            true => cli.mut_arg(flag.get_id(), set),
            false => cli.mut_subcommand("serve", |serve| serve.mut_arg(flag.get_id(), set)),
        };
        seen.push(flag);
    }
    Ok(cli)
}

/// Reads UTF-8, or UTF-16 if a byte order mark says so.
pub fn read_text(file: &Path) -> Result<String> {
    std::fs::File::open(file)
        .and_then(|file| Text::buffered(file).bytes().collect())
        .and_then(|bytes| String::from_utf8(bytes).map_err(io::Error::other))
        .with_context(|| format!("cannot read {}", file.display()))
}

fn find(cli: &Command, key: &str) -> Result<Arg> {
    let serve = cli.find_subcommand("serve").expect("serve is a command");
    let flags = || serve.get_arguments().chain(cli.get_arguments());
    let name =
        |flag: &Arg| Some(flag.get_long()?.replace('-', "_")).filter(|name| name != "config");
    let is_meant = |flag: &&Arg| {
        name(flag) == Some(key.replace('-', "_"))
            || flag.get_all_aliases().is_some_and(|all| all.contains(&&*key.replace('_', "-")))
    };
    flags().find(is_meant).cloned().ok_or_else(|| {
        let names: Vec<_> = flags().filter_map(name).collect();
        anyhow!("unknown setting `{key}`; the settings are {}", names.join(", "))
    })
}

/// The value as the flag would take it, checked by the flag's own parser.
fn spell(flag: &Arg, value: Value, file: &Path) -> Result<String> {
    let name = flag.get_id();
    let is_switch = matches!(flag.get_action(), ArgAction::SetTrue);
    let text = match value {
        Value::Boolean(on) if is_switch => return Ok(on.to_string()),
        _ if is_switch => bail!("`{name}` must be true or false, without quotes"),
        Value::String(text) if text.is_empty() => bail!("`{name}` is empty; set it or remove it"),
        Value::String(path) if flag.get_value_hint() == ValueHint::AnyPath && !is_url(&path) => {
            file.with_file_name("").join(path).to_string_lossy().into_owned()
        }
        Value::String(text) => text,
        Value::Integer(number) => number.to_string(),
        other => bail!("`{name}` must be text or a whole number, not {}", other.type_str()),
    };
    let alone = Arg::new(name.clone()).value_parser(flag.get_value_parser().clone());
    match Command::new("").arg(alone).try_get_matches_from(["", "--", &text]) {
        Ok(_) => Ok(text),
        Err(error) => {
            let error = error.to_string();
            let cause = error.trim_start_matches("error: ").split("\n\n").next();
            bail!(
                "{}",
                cause.unwrap_or_default().replace(&format!("'[{name}]'"), &format!("`{name}`"))
            )
        }
    }
}
