//! What a caller is told of a verdict.
//!
//! To say that a commit had no effect, the store needs proof that no attempt had one, and that none
//! will. Without proof the answer is *unknown*.

use shardroot_types::Ahead;

use super::admit::Reply;
use super::finish::Verdict;
use crate::ledger::{Ledger, reused};
use crate::{Cause, CommitError, Head, Outcome, Receipt};

const UNRECORDED: &str = "Its identity has no `born` and no record has its number yet, so a repeat \
                          may still apply. Send it again to have that decided";
const POSTED: &str = "If its group has gone back since an earlier attempt, by a restore or on an older \
                      disk, lost nodes may still have it, and its letters may have arrived: read the \
                      data, and their receivers, to find out";

/// All that was ordered before the commit is saved, and ends at `head`.
pub(super) fn outcome(ledger: &mut Ledger, head: Head, reply: &Reply, verdict: Verdict) -> Outcome {
    let receipt = |seq, ahead| Receipt { seq, root: head.root, root_seq: head.seq, ahead };
    let unsaved = match verdict {
        Verdict::Applied(seq, ahead) => return Ok(receipt(seq, ahead)),
        Verdict::Retry => return recall(ledger, reply),
        Verdict::Failed(error @ CommitError::Unknown(..)) => return Err(error),
        Verdict::Unchanged => Ok(receipt(head.seq, Ahead::None)),
        Verdict::Failed(error) => Err(error),
    };
    let Some(id) = &reply.id else { return unsaved };
    ledger.decide(id, reply.digest, reply.tenure, &unsaved);
    let is_moved = matches!(unsaved, Err(CommitError::Refused(Cause::Moved, _)));
    match unsaved {
        // A repeat may have been judged again since, and saved in the same batch.
        Err(CommitError::Refused(..)) if !is_moved && id.born.is_none() => recall(ledger, reply),
        _ => proven(ledger, reply, unsaved),
    }
}

/// The answer to a commit that has a flaw and no receipt. An earlier attempt may have had none.
pub(super) fn flawed(reply: &Reply) -> CommitError {
    let error = CommitError::Invalid(reply.flaw.as_deref().unwrap_or_default().into());
    match reply.id.as_ref().is_some_and(|id| id.may_have_posted) {
        true => doubted(Err(error), POSTED),
        false => error,
    }
}

fn recall(ledger: &mut Ledger, reply: &Reply) -> Outcome {
    let id = reply.id.as_ref().expect("only an identity is retried");
    let outcome = ledger.outcome_of(id, reply.digest, reply.tenure);
    proven(ledger, reply, outcome)
}

/// `outcome`, or *unknown* if it claims more than the store can prove.
fn proven(ledger: &Ledger, reply: &Reply, outcome: Outcome) -> Outcome {
    use CommitError::{Invalid, Refused, Unknown};
    let Some(id) = &reply.id else { return outcome };
    let doubt = match &outcome {
        Err(Unknown(..) | Refused(Cause::Moved, _)) => return outcome,
        Err(error @ Invalid(_)) if *error == reused(id) => return outcome,
        Err(_) if id.may_have_posted => POSTED,
        _ if reply.unborn().is_some_and(|id| !ledger.has_recorded(id)) => UNRECORDED,
        _ => return outcome,
    };
    Err(doubted(outcome, doubt))
}

fn doubted(outcome: Outcome, doubt: &str) -> CommitError {
    let what = match outcome {
        Ok(_) => "unchanged".into(),
        Err(CommitError::Refused(cause, _)) => cause.to_string(),
        Err(error) => format!("{}: {error}", error.kind()),
    };
    CommitError::Unknown(
        Cause::Forgotten,
        format!("this attempt applied nothing ({what}). {doubt}"),
    )
}
