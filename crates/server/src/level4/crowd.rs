//! A node of 0.5.0 that has too many connections takes one for a peer's only after a peer's call.

use shardroot_wire::pb::{GossipRequest, peer_client::PeerClient};
use tonic::Status;
use tonic::transport::Channel;

/// Makes such a call, if `refusal` is that node's, and says whether it did. The node refuses the call too.
pub async fn claim_place(channel: &Channel, refusal: &Status) -> bool {
    let is_crowded = refusal.message().contains("connections, which is too many");
    if is_crowded {
        PeerClient::new(channel.clone()).gossip(GossipRequest::default()).await.ok();
    }
    is_crowded
}
