//! Addresses in the form `HOST:PORT`.

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result, anyhow, ensure};

/// Checks the syntax of `HOST:PORT` without resolving it.
pub fn validate_address(address: &str) -> Result<()> {
    match address.rsplit_once(':').map(|(host, port)| (host, port.parse::<u16>())) {
        Some((host, Ok(1..))) if !host.is_empty() && !host.contains([' ', '\t', ',', '/']) => Ok(()),
        _ => Err(anyhow!("address {address:?} is not HOST:PORT with a port in 1..=65535")),
    }
}

/// Returns the lowest address of `HOST:PORT`, preferably not on loopback, so that all nodes choose the same one.
pub fn resolve_address(address: &str) -> Result<SocketAddr> {
    validate_address(address)?;
    let candidates = address.to_socket_addrs().with_context(|| format!("cannot resolve {address:?}"))?;
    let resolved = candidates.min_by_key(|candidate| (candidate.ip().is_loopback(), *candidate));
    let resolved = resolved.with_context(|| format!("{address:?} resolves to no address"))?;
    ensure!(
        !resolved.ip().is_unspecified(),
        "other nodes cannot connect to the wildcard address {address:?}"
    );
    Ok(resolved)
}
