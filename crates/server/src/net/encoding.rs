//! Messages come plain.

use hyper::HeaderMap;
use tonic::Status;
use tonic::metadata::MetadataValue;

/// Refuses a call whose `headers` name a compression, in the way on which its caller may send it plain.
pub(super) fn check(headers: &HeaderMap) -> Result<(), Status> {
    if headers.get("grpc-encoding").is_none_or(|encoding| encoding == "identity") {
        return Ok(());
    }
    let mut refusal =
        Status::unimplemented("this node takes no compressed messages: send them plain");
    refusal.metadata_mut().insert("grpc-accept-encoding", MetadataValue::from_static("identity"));
    Err(refusal)
}
