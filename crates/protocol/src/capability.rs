//! Proof that the metadata service granted access to a file.

use std::fmt;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, Generation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AccessMode {
    Read,
    ReadWrite,
}

/// Sent with every storage request. It is the request's only source of the layout generation.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capability {
    pub file: FileId,
    pub generation: Generation,
    pub mode: AccessMode,
    signature: [u8; 32],
}

/// The secret that the metadata service shares with storage servers, and never with clients.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapabilityKey(pub [u8; 32]);

impl CapabilityKey {
    pub fn sign_capability(&self, file: FileId, generation: Generation, mode: AccessMode) -> Capability {
        Capability {
            file,
            generation,
            mode,
            signature: self.compute_signature(file, generation, mode).into(),
        }
    }

    pub fn is_signer_of(&self, capability: &Capability) -> bool {
        // `blake3::Hash` compares in constant time.
        self.compute_signature(capability.file, capability.generation, capability.mode)
            == capability.signature
    }

    /// Returns a value that differs between clusters and reveals nothing about the key.
    pub fn derive_cluster_id(&self) -> u64 {
        u64::from_le_bytes(blake3::derive_key("stripefs cluster ID", &self.0).as_chunks().0[0])
    }

    fn compute_signature(&self, file: FileId, generation: Generation, mode: AccessMode) -> blake3::Hash {
        blake3::keyed_hash(&self.0, [file.0, generation.0, mode as u64].map(u64::to_le_bytes).as_flattened())
    }
}

impl fmt::Debug for Capability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Capability(file={}, generation={}, {:?})", self.file, self.generation, self.mode)
    }
}

impl fmt::Debug for CapabilityKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CapabilityKey(redacted)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_field_invalidates_the_signature() {
        let key = CapabilityKey([7; 32]);
        let capability = key.sign_capability(FileId(2), Generation(3), AccessMode::Read);
        assert!(key.is_signer_of(&capability));
        assert!(!key.is_signer_of(&Capability { file: FileId(4), ..capability }));
        assert!(!key.is_signer_of(&Capability { generation: Generation(4), ..capability }));
        assert!(!key.is_signer_of(&Capability { mode: AccessMode::ReadWrite, ..capability }));
        assert!(!CapabilityKey([8; 32]).is_signer_of(&capability));
    }
}
