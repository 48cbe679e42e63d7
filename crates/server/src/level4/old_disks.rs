//! A lone machine that has gone back to 0.5.0 with its disk. That release reads no note, but it starts only
//! on the word of its list.

use shardroot_groups::notes::Note;
use shardroot_store::Store;
use shardroot_wire::pb::VotersRequest;
use shardroot_wire::status_of;
use tonic::Status;

/// Refuses such a node its list. No lone store returns to 0.5.0 in the generation that has noted it.
pub(crate) fn check_release(catalogue: &Store, request: &VotersRequest) -> Result<(), Status> {
    let generation = request.offer.as_ref().map(|offer| offer.generation);
    let note = Note::held_in(catalogue, request.partition).map_err(status_of)?;
    // A replica's records have terms, and it may go back while the others keep its commits.
    if note.is_some_and(|it| Some(it.generation) == generation && it.record.0 == 0) {
        return Err(Status::failed_precondition(
            "this node has been upgraded since, so its disk is an old one. Do not confirm it: start it \
             with the newer release, on the newer disk if that is left",
        ));
    }
    Ok(())
}
