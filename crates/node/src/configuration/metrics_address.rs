//! The address of a metrics endpoint.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::kind::NodeKind;

/// The nodes of one kind that can share an IP address without a port.
const PORT_COUNT_PER_KIND: u16 = 10;

/// `IP:PORT`, or an IP address alone, with which each node takes the first free port of its kind.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected IP or IP:PORT, such as 0.0.0.0 or 10.0.0.5:9750")]
pub enum MetricsAddress {
    Socket(SocketAddr),
    Ip(IpAddr),
}

impl FromStr for MetricsAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let address = text.parse().map(Self::Socket).or_else(|_| text.parse().map(Self::Ip));
        address.ok().with_context(|| format!("{text:?} is not IP or IP:PORT"))
    }
}

impl MetricsAddress {
    pub(crate) fn list_candidates(self, kind: NodeKind) -> Vec<SocketAddr> {
        let first_port = match kind {
            NodeKind::Metadata => 9740,
            NodeKind::Storage => 9750,
            NodeKind::Mount => 9760,
        };
        match self {
            Self::Socket(address) => vec![address],
            Self::Ip(ip) => {
                (first_port..first_port + PORT_COUNT_PER_KIND).map(|port| (ip, port).into()).collect()
            }
        }
    }
}
