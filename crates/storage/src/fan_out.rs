//! Joins a client's payload with the primary's order. For measurements only: it checks no capability, and a lost
//! payload blocks its replica.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use stripefs_protocol::Payload;
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{Mutation, WriteId};
use stripefs_protocol::page_lease::PeerEnvelope;
use stripefs_protocol::peer::{PeerBody, PeerMessage, PrimaryMessage};

#[derive(Default)]
pub(crate) struct PayloadJoin {
    pub payloads: FxHashMap<WriteId, Payload>,
    pub messages: VecDeque<PeerEnvelope>,
}

pub(crate) fn find_payload(message: &mut PeerMessage) -> Option<(WriteId, &mut Payload)> {
    let PeerBody::ToMember(PrimaryMessage::Append { entry, .. }) = &mut message.body else { return None };
    let Mutation::Write { data: Content::Bytes(payload), .. } = &mut entry.mutation else { return None };
    Some((entry.write_id?, payload))
}

impl PayloadJoin {
    pub fn pop_message(&mut self) -> Option<PeerEnvelope> {
        if let Some((id, payload)) = find_payload(&mut self.messages.front_mut()?.message) {
            *payload = self.payloads.remove(&id)?;
        }
        self.messages.pop_front()
    }
}
