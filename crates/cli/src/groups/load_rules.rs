//! Keeps a load from bringing a group's keys back under the rule that has deleted them.

use std::time::Duration;

use anyhow::{Result, bail};
use shardroot_client::GroupReader;
use shardroot_store::Retention;

use crate::args::Span;

/// Refuses a dump of `group` that was made under `then`, if a rule now holds that deletes sooner.
pub async fn check(group: &GroupReader, then: &[Retention]) -> Result<()> {
    let lasted = |now: &Retention| {
        let same = then.iter().filter(|it| it.pattern == now.pattern);
        same.map(|it| it.after).min().unwrap_or(Duration::MAX)
    };
    let [own, shared] = group.all_retention().await?;
    let all = own.iter().map(|it| (it, "its")).chain(shared.iter().map(|it| (it, "the pool's")));
    if let Some((rule, whose)) = all.into_iter().find(|(it, _)| it.after < lasted(it)) {
        bail!(
            "{whose} rule for \"{}\" deletes this group's keys after {}, sooner than when the dump \
             was made. If that was the mistake, change it with `shardroot retention`, and load \
             again. If not, add --accept-new-rules",
            rule.pattern.escape_ascii(),
            Span(rule.after)
        );
    }
    Ok(())
}
