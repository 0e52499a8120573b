//! The cluster's certificate authority and the credentials that it issues.
//!
//! A certificate holds a role and a name, but no host name or address. Its validity period (1975 to 4096)
//! makes it independent of the wall clock.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose,
};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Role;

/// Only certificates of [`Role::Server`] hold this name, and every connecting node verifies it.
pub(crate) const SERVER_NAME: &str = "server.stripefs.invalid";
/// As strong as the key exchange and the cipher. With rcgen's default, P-384, signatures dominate a handshake.
const KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const AUTHORITY_FORMAT: &str = "stripefs authority version ";
const CREDENTIAL_FORMAT: &str = "stripefs credential version ";
const FORMAT_VERSION: &str = "1";
const MAX_FILE_SIZE: u64 = 1 << 20;
const ROLE_NAMES: [(Role, &str); 3] =
    [(Role::Client, "client"), (Role::Administrator, "administrator"), (Role::Server, "server")];

type Cause = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("cannot read {path:?}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path:?}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("invalid content in {path:?}: {cause}")]
    Invalid { path: PathBuf, cause: Cause },
    #[error("{path:?} has mode {mode:04o}, so other users can access its private key; expected 0600")]
    Exposed { path: PathBuf, mode: u32 },
    #[error("cannot generate a certificate: {0}")]
    Generate(Cause),
}

/// The certificate and private key that sign one cluster's credentials.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self, CredentialError> {
        let generate = || {
            let key = KeyPair::generate_for(KEY_ALGORITHM)?;
            let mut parameters = create_parameters("authority", "stripefs");
            parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
            let certificate_pem = parameters.self_signed(&key)?.pem();
            Ok(Self { certificate_pem, issuer: Issuer::new(parameters, key) })
        };
        generate().map_err(CredentialError::Generate)
    }

    pub fn issue_credential(&self, role: Role, name: &str) -> Result<Credential, CredentialError> {
        let issue = || {
            let (_, role_name) = ROLE_NAMES.iter().find(|entry| entry.0 == role).ok_or("unknown role")?;
            let mut parameters = create_parameters(role_name, name);
            parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
            parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
            if role == Role::Server {
                parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
                parameters.subject_alt_names = vec![rcgen::SanType::DnsName(SERVER_NAME.try_into()?)];
            }
            let key = KeyPair::generate_for(KEY_ALGORITHM)?;
            let certificate = parameters.signed_by(&key, &self.issuer)?;
            Credential::parse_pem(
                [&self.certificate_pem, &certificate.pem(), &key.serialize_pem()]
                    .map(String::as_str)
                    .concat(),
            )
        };
        issue().map_err(CredentialError::Generate)
    }

    /// Replaces `path` atomically with a file that only its owner can read.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), CredentialError> {
        let pem = format!("{}{}", self.certificate_pem, self.issuer.key().serialize_pem());
        write_secret_file(path.as_ref(), AUTHORITY_FORMAT, &pem)
    }

    pub fn load(path: impl AsRef<Path>) -> Result<Self, CredentialError> {
        read_secret_file(path.as_ref(), AUTHORITY_FORMAT, |pem| {
            let key_start = pem.find("-----BEGIN PRIVATE KEY-----").ok_or("the private key is missing")?;
            let (certificate_pem, key_pem) = pem.split_at(key_start);
            let issuer = Issuer::from_ca_cert_pem(certificate_pem, KeyPair::from_pem(key_pem)?)?;
            Ok(Self { certificate_pem: certificate_pem.to_owned(), issuer })
        })
    }
}

/// One node's identity: the authority's certificate, the node's certificate and its private key.
#[derive(Clone)]
pub struct Credential {
    pem: String,
    cluster_id: String,
    role: Role,
    name: Arc<str>,
    pub(crate) client_config: Arc<ClientConfig>,
    pub(crate) server_config: Arc<ServerConfig>,
}

impl Credential {
    pub fn load(path: impl AsRef<Path>) -> Result<Self, CredentialError> {
        read_secret_file(path.as_ref(), CREDENTIAL_FORMAT, |pem| Self::parse_pem(pem.to_owned()))
    }

    /// Replaces `path` atomically with a file that only its owner can read.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), CredentialError> {
        write_secret_file(path.as_ref(), CREDENTIAL_FORMAT, &self.pem)
    }

    /// Returns 32 hexadecimal digits that all credentials of one authority share.
    pub fn get_cluster_id(&self) -> &str {
        &self.cluster_id
    }

    pub fn get_role(&self) -> Role {
        self.role
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    fn parse_pem(pem: String) -> Result<Self, Cause> {
        // The parser's errors can quote lines of the private key, so they are replaced.
        let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let [authority, certificate] = <[_; 2]>::try_from(certificates.map_err(|_| "malformed PEM section")?)
            .map_err(|found| format!("expected 2 certificates, found {}", found.len()))?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| "the private key is missing")?;
        let (role, name) = parse_identity(&certificate)?;

        let cluster_id = blake3::hash(&authority).to_hex()[..32].to_owned();

        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        // All servers share `SERVER_NAME`, so a session ticket would mostly reach the wrong one.
        client_config.resumption = Resumption::disabled();
        client_config.time_provider = Arc::new(FixedTime);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)?;
        server_config.send_tls13_tickets = 0;
        server_config.time_provider = Arc::new(FixedTime);
        // For the record layer.
        (client_config.enable_secret_extraction, server_config.enable_secret_extraction) = (true, true);
        Ok(Self {
            pem,
            cluster_id,
            role,
            name,
            client_config: client_config.into(),
            server_config: server_config.into(),
        })
    }
}

/// Omits the private key.
impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Credential(role={:?}, name={:?})", self.role, self.name)
    }
}

/// Certificates are valid from 1975 to 4096, so checking them against the wall clock could only fail after its reset.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        const START_OF_2026: std::time::Duration = std::time::Duration::from_secs(1_767_225_600);
        Some(UnixTime::since_unix_epoch(START_OF_2026))
    }
}

fn create_parameters(unit: &str, name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::OrganizationalUnitName, unit);
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters
}

/// Returns the role and name in `certificate`, without verifying its signature.
pub(crate) fn parse_identity(certificate: &CertificateDer<'_>) -> Result<(Role, Arc<str>), Cause> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
    let subject = certificate.subject();
    let role_name =
        subject.iter_organizational_unit().next().ok_or("the certificate has no role")?.as_str()?;
    let name = subject.iter_common_name().next().ok_or("the certificate has no name")?.as_str()?;
    let role = ROLE_NAMES.iter().find(|entry| entry.1 == role_name);
    Ok((role.ok_or_else(|| format!("the certificate has the unknown role {role_name:?}"))?.0, name.into()))
}

fn write_secret_file(path: &Path, format: &str, pem: &str) -> Result<(), CredentialError> {
    let write = || {
        let directory = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
        // A temporary file has mode 0600 from its creation.
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        write!(file, "{format}{FORMAT_VERSION}\n{pem}")?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        fs::File::open(directory)?.sync_all()
    };
    write().map_err(|cause| CredentialError::Write { path: path.to_owned(), cause })
}

fn read_secret_file<T>(
    path: &Path,
    format: &str,
    parse_pem: impl FnOnce(&str) -> Result<T, Cause>,
) -> Result<T, CredentialError> {
    let read = || {
        let file = fs::File::open(path)?;
        Ok((file.metadata()?.mode() & 0o777, io::read_to_string(io::Read::take(file, MAX_FILE_SIZE))?))
    };
    let (mode, text) = read().map_err(|cause| CredentialError::Read { path: path.to_owned(), cause })?;
    let result =
        match text.trim_start_matches('\u{feff}').strip_prefix(format).and_then(|rest| rest.split_once('\n'))
        {
            Some((version, pem)) if version.trim_end() == FORMAT_VERSION => parse_pem(pem),
            Some((version, _)) => {
                Err(format!("format version {version:?} is unsupported; expected {FORMAT_VERSION}").into())
            }
            None => Err(format!("expected the first line \"{format}{FORMAT_VERSION}\"").into()),
        };
    let secret = result.map_err(|cause| CredentialError::Invalid { path: path.to_owned(), cause })?;
    // Whoever can read a credential can act as any user.
    if mode & 0o077 == 0 { Ok(secret) } else { Err(CredentialError::Exposed { path: path.to_owned(), mode }) }
}

#[cfg(test)]
mod time_tests {
    use super::*;

    #[test]
    fn neither_end_of_a_connection_reads_the_wall_clock() {
        let credential = Authority::generate().unwrap().issue_credential(Role::Server, "server").unwrap();
        for provider in [&credential.client_config.time_provider, &credential.server_config.time_provider] {
            assert_eq!(provider.current_time(), FixedTime.current_time());
        }
    }
}
