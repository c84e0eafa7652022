//! The SHA-256 digests by which an image names its parts.

use std::io::{self, Read};

use sha2::{Digest, Sha256};

/// Returns `sha256:` and the hash in hexadecimal.
pub fn digest_of(bytes: &[u8]) -> String {
    spell(Sha256::new_with_prefix(bytes))
}

fn spell(hasher: Sha256) -> String {
    let digits = hasher.finalize().into_iter().map(|byte| format!("{byte:02x}"));
    format!("sha256:{}", String::from_iter(digits))
}

/// Returns the digest after which a member of an archive is named, if it is named after one.
pub fn digest_in_name(member: &str) -> Option<String> {
    let hex = member.strip_prefix("blobs/sha256/").or(member.strip_suffix(".json"))?;
    let is_hash = hex.len() == 64 && hex.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_hash.then(|| format!("sha256:{hex}"))
}

/// Hashes and counts what is read through it.
pub struct Digesting<R> {
    reader: R,
    hasher: Sha256,
    pub read_bytes: u64,
}

impl<R> Digesting<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, hasher: Sha256::new(), read_bytes: 0 }
    }

    pub fn finish(self) -> String {
        spell(self.hasher)
    }
}

impl<R: Read> Read for Digesting<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(into)?;
        self.hasher.update(&into[..count]);
        self.read_bytes += count as u64;
        Ok(count)
    }
}
