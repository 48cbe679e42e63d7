//! The operator's word that saved commits may be lost.
//!
//! A command explains what it would lose, and prints a token that stands for exactly that. Given the
//! token, it refuses again if anything else would be lost by then.

use anyhow::{Result, bail};

/// The hexadecimal digits of a token.
const DIGITS: usize = 8;

/// Which losses the operator accepts.
#[derive(clap::Args, Clone, Default)]
pub struct Consent {
    /// Go on, though saved commits may be lost. Without this, the command only explains, and gives the
    /// TOKEN that accepts just those losses. With no TOKEN it accepts any, also one that arises meanwhile
    // It gains no speed. Off, because saved commits may go. Turn it on when the copies that had
    // them are gone for good: journal/control/accepted-losses.md.
    #[arg(long, value_name = "TOKEN", num_args = 0..=1, require_equals = true)]
    #[arg(value_delimiter = ',', value_parser = parse)]
    accept_data_loss: Option<Vec<String>>,
}

fn parse(token: &str) -> Result<String, &'static str> {
    let is_token = token.len() == DIGITS && token.bytes().all(|it| it.is_ascii_hexdigit());
    is_token.then(|| token.to_ascii_lowercase()).ok_or("run the command without it, to get a token")
}

impl Consent {
    /// For a step whose losses an earlier one has had accepted.
    pub fn to_any() -> Self {
        Self { accept_data_loss: Some(Vec::new()) }
    }

    /// Whether it accepts any loss at all.
    pub fn is_given(&self) -> bool {
        self.accept_data_loss.is_some()
    }

    /// Whether no loss need be looked for, since all are accepted.
    pub fn is_to_any(&self) -> bool {
        self.accept_data_loss.as_ref().is_some_and(Vec::is_empty)
    }

    /// Nothing if the loss that `facts` describe is accepted, and else the flag that would accept it.
    /// They must be the same whenever the loss is. A command may ask in several steps.
    pub fn lacking(&self, facts: &[String]) -> Option<String> {
        let mut facts = facts.to_vec();
        facts.sort();
        let token = blake3::hash(facts.join("\n").as_bytes()).to_hex()[..DIGITS].to_owned();
        let mut tokens = self.accept_data_loss.clone().unwrap_or_default();
        if self.is_to_any() || tokens.contains(&token) {
            return None;
        }
        let note = if self.is_given() { " (this is not the loss that you accepted)" } else { "" };
        tokens.push(token);
        Some(format!("--accept-data-loss={}{note}", tokens.join(",")))
    }

    /// Refuses `losses` unless they are accepted. One token covers all, so all are named.
    pub fn accept(&self, losses: &[String]) -> Result<()> {
        if let Some(flag) = self.lacking(losses).filter(|_| !losses.is_empty()) {
            bail!(
                "nothing was changed, since saved commits may be lost. To go on all the same, add \
                 {flag}:\n  {}",
                losses.join("\n  ")
            );
        }
        losses.iter().for_each(|loss| tracing::warn!("accepted: {loss}"));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        consent: Consent,
    }

    fn given(flag: &str) -> Result<Consent, clap::Error> {
        Command::try_parse_from(["test", flag]).map(|command| command.consent)
    }

    #[test]
    fn a_token_accepts_only_the_losses_that_it_was_given_for() {
        let [a, b] = ["a", "b"].map(String::from);
        let (both, turned) = ([a.clone(), b.clone()], [b.clone(), a.clone()]);
        let first = given(&Consent::default().lacking(&both).unwrap()).unwrap();
        assert!(first.accept(&turned).is_ok() && first.accept(&[]).is_ok());

        let later = [a, b, "c".into()];
        let flag = first.lacking(&later).unwrap();
        let second = given(flag.split(' ').next().unwrap()).unwrap();
        assert!(second.accept(&both).is_ok() && second.accept(&later).is_ok());
        assert!(given("--accept-data-loss").unwrap().accept(&later).is_ok());
    }

    #[test]
    fn an_empty_token_is_not_taken_for_none() {
        for flag in ["--accept-data-loss=", "--accept-data-loss=,", "--accept-data-loss=false"] {
            assert!(given(flag).is_err(), "{flag}");
        }
    }
}
