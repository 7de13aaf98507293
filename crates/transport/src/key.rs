//! The cluster key, and the credentials that come from it. Neither ever prints its secret.
//!
//! The key also says whether file data is encrypted, so that no command or guest can forget to ask for that.

use std::fmt;

use bytes::Bytes;
use host::Host;
use serde::{Deserialize, Serialize};

/// The longest claim that a guest may present.
pub const MAX_CLAIM: usize = 4096;
/// Follows the digits in a key file, to have file data encrypted too.
const ENCRYPT_DATA: &str = "encrypt-data";

/// The secret that every daemon and mount of one cluster holds.
#[derive(Clone)]
pub struct ClusterKey {
    secret: [u8; 32],
    pub(crate) encrypts_data: bool,
}

/// The text is not a key.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "a cluster key is 64 hexadecimal digits, and then perhaps `encrypt-data`; make one with `stripeline keygen`"
)]
pub struct BadKey;

impl ClusterKey {
    /// A new key, which has file data encrypted.
    pub fn generate(host: &Host) -> Self {
        let mut secret = [0; 32];
        fill_random(host, &mut secret);
        Self { secret, encrypts_data: true }
    }

    /// The key with these bytes.
    pub fn from_bytes(secret: [u8; 32]) -> Self {
        Self { secret, encrypts_data: false }
    }

    /// The same key, for a node that does or does not insist that file data be encrypted.
    pub fn with_data_encryption(self, encrypts_data: bool) -> Self {
        Self { encrypts_data, ..self }
    }

    /// Reads a key file's text.
    pub fn from_hex(text: &str) -> Result<Self, BadKey> {
        let (digits, encrypts_data) = match text.split_whitespace().collect::<Vec<_>>()[..] {
            [digits] => (digits, false),
            [digits, ENCRYPT_DATA] => (digits, true),
            _ => return Err(BadKey),
        };
        Ok(Self { secret: blake3::Hash::from_hex(digits).map_err(|_| BadKey)?.into(), encrypts_data })
    }

    /// A key file's text.
    pub fn to_hex(&self) -> String {
        let digits = blake3::Hash::from(self.secret).to_hex();
        if self.encrypts_data { format!("{digits}\n{ENCRYPT_DATA}") } else { digits.to_string() }
    }

    /// Tells this key from any other, and does not reveal it.
    pub fn fingerprint(&self) -> [u8; 32] {
        self.mac("stripeline key fingerprint", &[])
    }

    /// See [`Self::with_data_encryption`].
    pub fn encrypts_data(&self) -> bool {
        self.encrypts_data
    }

    /// Signs `bytes`. A signature for one context says nothing about another.
    pub fn mac(&self, context: &str, bytes: &[u8]) -> [u8; 32] {
        mac(&self.secret, context, bytes).into()
    }

    /// Whether `signature` is [`Self::mac`] of `bytes`, compared in constant time.
    pub fn verify(&self, context: &str, bytes: &[u8], signature: &[u8; 32]) -> bool {
        mac(&self.secret, context, bytes) == *signature
    }

    /// A credential for a guest that must not see the key. Its claim is the guest's uid followed by `issuer`,
    /// which names the mount. Servers learn the claim, and can trust it.
    pub fn delegate(&self, user: u32, issuer: &[u8]) -> Credential {
        self.credential_for([&user.to_le_bytes(), issuer].concat().into())
    }

    /// The credential that a guest with this claim must hold.
    pub(crate) fn credential_for(&self, claim: Bytes) -> Credential {
        Credential {
            secret: self.mac("delegate", &claim),
            claim: Some(claim),
            encrypts_data: self.encrypts_data,
        }
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClusterKey").finish_non_exhaustive()
    }
}

/// What a caller proves that it holds: the cluster key, or a secret delegated for one claim.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    secret: [u8; 32],
    claim: Option<Bytes>,
    pub(crate) encrypts_data: bool,
}

impl Credential {
    /// The claim, if this is a guest's credential.
    pub fn claim(&self) -> Option<&Bytes> {
        self.claim.as_ref()
    }

    /// The cluster key, unless this is a guest's credential.
    pub fn key(&self) -> Option<ClusterKey> {
        self.claim.is_none().then_some(ClusterKey { secret: self.secret, encrypts_data: self.encrypts_data })
    }

    /// What the handshake proves that both ends know.
    pub(crate) fn pre_shared_key(&self) -> [u8; 32] {
        mac(&self.secret, "handshake", &[]).into()
    }
}

impl From<ClusterKey> for Credential {
    fn from(key: ClusterKey) -> Self {
        Self { secret: key.secret, claim: None, encrypts_data: key.encrypts_data }
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credential").field("claim", &self.claim).finish_non_exhaustive()
    }
}

/// The uid with which a claim begins. Only a claim that no mount issued can be too short for one.
pub(crate) fn user_of(claim: &[u8]) -> u32 {
    claim.first_chunk().map_or(u32::MAX, |uid| u32::from_le_bytes(*uid))
}

fn mac(secret: &[u8; 32], context: &str, bytes: &[u8]) -> blake3::Hash {
    let length = (context.len() as u64).to_le_bytes();
    blake3::Hasher::new_keyed(secret).update(&length).update(context.as_bytes()).update(bytes).finalize()
}

pub(crate) fn fill_random(host: &Host, bytes: &mut [u8]) {
    for word in bytes.chunks_mut(8) {
        word.copy_from_slice(&host.random().to_le_bytes()[..word.len()]);
    }
}
