//! Requests to the metadata leader, grouped by the part of the service that answers them.

mod administration;
mod archive;
mod consistency;
mod data_status;
mod deadline;
mod error;
mod evidence;
mod find;
mod jobs;
mod layout;
mod lease;
mod locks;
mod monitoring;
mod namespace;
mod pattern;
mod policy;
mod quota;
mod relay;
mod scheduling;
mod server;
mod session;
mod slowdown;
mod totals;
mod trash;
mod version;

pub use administration::*;
pub use archive::*;
pub use consistency::*;
pub use data_status::*;
pub use deadline::*;
pub use error::*;
pub use evidence::*;
pub use find::*;
pub use jobs::*;
pub use layout::*;
pub use lease::*;
pub use locks::*;
pub use monitoring::*;
pub use namespace::*;
pub use pattern::*;
pub use policy::*;
pub use quota::*;
pub use relay::*;
pub use scheduling::*;
use serde::{Deserialize, Serialize};
pub use server::*;
pub use session::*;
pub use slowdown::*;
pub use totals::*;
pub use trash::*;
pub use version::*;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MetadataRequest {
    Namespace(NamespaceRequest),
    Session(SessionRequest),
    Layout(LayoutRequest),
    Server(ServerRequest),
    Administration(AdministrationRequest),
    Lease(LeaseRequest),
    Relay(RelayRequest),
    Deadline(DeadlineRequest),
    Version(VersionRequest),
}
