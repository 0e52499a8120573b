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

/// Proves that its holder has passed the permission check of an open of `file`, in any generation and session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenPermit(Capability);

impl OpenPermit {
    pub fn get_mode(&self) -> AccessMode {
        self.0.mode
    }
}

/// Part of each signature, so that none is valid for another purpose.
#[derive(Clone, Copy)]
enum Purpose {
    Data,
    Attributes,
    Open,
}

/// The secret that the metadata service shares with storage servers, and never with clients.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapabilityKey(pub [u8; 32]);

impl CapabilityKey {
    pub fn sign_capability(&self, file: FileId, generation: Generation, mode: AccessMode) -> Capability {
        self.sign_for_purpose(Purpose::Data, file, generation, mode)
    }

    /// Returns a capability that only permits queries and announcements of the size and times.
    pub fn restrict_to_attributes(&self, capability: &Capability) -> Capability {
        self.sign_for_purpose(Purpose::Attributes, capability.file, capability.generation, AccessMode::Read)
    }

    pub fn sign_permit(&self, file: FileId, mode: AccessMode) -> OpenPermit {
        OpenPermit(self.sign_for_purpose(Purpose::Open, file, Generation::default(), mode))
    }

    /// Returns false for the result of [`Self::restrict_to_attributes`].
    pub fn is_signer_of(&self, capability: &Capability) -> bool {
        self.verify_signature(Purpose::Data, capability)
    }

    pub fn permits_attributes(&self, capability: &Capability) -> bool {
        self.is_signer_of(capability) || self.verify_signature(Purpose::Attributes, capability)
    }

    pub fn verify_permit(&self, permit: Option<OpenPermit>, file: FileId, mode: AccessMode) -> bool {
        permit.is_some_and(|OpenPermit(proof)| {
            proof.file == file && proof.mode >= mode && self.verify_signature(Purpose::Open, &proof)
        })
    }

    /// Returns a value that differs between clusters and reveals nothing about the key.
    pub fn derive_cluster_id(&self) -> u64 {
        u64::from_le_bytes(blake3::derive_key("stripefs cluster ID", &self.0).as_chunks().0[0])
    }

    fn sign_for_purpose(
        &self,
        purpose: Purpose,
        file: FileId,
        generation: Generation,
        mode: AccessMode,
    ) -> Capability {
        let fields = [file.0, generation.0, mode as u64 | (purpose as u64) << 32];
        let signature = blake3::keyed_hash(&self.0, fields.map(u64::to_le_bytes).as_flattened()).into();
        Capability { file, generation, mode, signature }
    }

    fn verify_signature(&self, purpose: Purpose, capability: &Capability) -> bool {
        let expected =
            self.sign_for_purpose(purpose, capability.file, capability.generation, capability.mode);
        // `blake3::Hash` compares in constant time.
        blake3::Hash::from(expected.signature) == capability.signature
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
