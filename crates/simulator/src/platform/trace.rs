//! Prints the events of one run with their virtual time and node.

use std::fmt::{self, Debug};
use std::sync::Arc;

use stripefs_protocol::metadata::*;
use stripefs_protocol::page_lease::PeerEnvelope;
use stripefs_protocol::peer::PeerMessage;
use stripefs_protocol::storage::*;
use stripefs_protocol::{Call, Frame};
use tracing::Subscriber;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use super::{Executor, Host};

struct VirtualTimer(Arc<Executor>);

impl FormatTime for VirtualTimer {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:10.6}", self.0.get_time().as_secs_f64())
    }
}

/// Returns a subscriber that writes to standard output.
pub(crate) fn create_trace_subscriber(executor: &Arc<Executor>) -> impl Subscriber + use<> {
    let builder = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).with_ansi(false);
    builder.with_target(false).log_internal_errors(false).with_timer(VirtualTimer(executor.clone())).finish()
}

fn describe_result<T: Debug>(result: Result<T, impl Debug>) -> String {
    result.map_or_else(|error| format!("{error:?}"), |value| format!("{value:?}"))
}

pub(super) fn describe_message(message: &Frame) -> String {
    describe_result(message.clone().decode::<PeerEnvelope>().map(|PeerEnvelope { message, .. }| {
        let PeerMessage { from, to, epoch, body } = message;
        format!("replica {} to {} in epoch {epoch}: {body:?}", from.replica, to.replica)
    }))
}

pub(super) fn describe_request(server: Host, request: &Frame) -> String {
    match server {
        Host::Metadata(_) => describe_result(request.clone().decode::<MetadataRequest>()),
        _ => describe_result(request.clone().decode::<StorageRequest>()),
    }
}

fn describe_response<C: Call<Response: Debug, Error: Debug>>(_: C, reply: &Frame) -> String {
    describe_result(reply.clone().decode::<Result<C::Response, C::Error>>())
}

/// Shows every error, and the responses that matter to the protocol.
pub(super) fn describe_reply(server: Host, request: &Frame, reply: &Frame) -> String {
    let response = match server {
        Host::Metadata(_) => match request.clone().decode() {
            Ok(MetadataRequest::Layout(LayoutRequest::RenewLayout(call))) => describe_response(call, reply),
            Ok(MetadataRequest::Server(ServerRequest::JoinCluster(call))) => describe_response(call, reply),
            Ok(MetadataRequest::Session(SessionRequest::PollSession(call))) => describe_response(call, reply),
            Ok(MetadataRequest::Namespace(NamespaceRequest::GetAttributes(call))) => {
                describe_response(call, reply)
            }
            _ => describe_result(reply.clone().decode::<Result<(), MetadataError>>()),
        },
        _ => match request.clone().decode() {
            Ok(StorageRequest::Mutate(call)) => describe_response(call, reply),
            Ok(StorageRequest::Read(call)) => describe_response(call, reply),
            Ok(StorageRequest::StatObject(call)) => describe_response(call, reply),
            Ok(StorageRequest::Configure(call)) => describe_response(call, reply),
            Ok(StorageRequest::RecodeSelection(call)) => describe_response(call, reply),
            Ok(StorageRequest::CatchUp(call)) => describe_response(call, reply),
            Ok(StorageRequest::Fetch(call)) => describe_response(call, reply),
            _ => describe_result(reply.clone().decode::<Result<(), StorageError>>()),
        },
    };
    format!("{response} for {}", describe_request(server, request))
}
