//! What all nodes of a store agree on: their addresses, and one secret from which every key follows.

use std::fs;
use std::io;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tidelock_untrusted::private;

use crate::{hexadecimal, secret};

pub const GATEWAY_PORT: u16 = 7480;
pub(super) const STATUS_PORT: u16 = 7481;
pub(super) const MONITOR_PORT: u16 = 3300;
pub(super) const OSD_PORTS: RangeInclusive<u16> = 6800..=7300;
const REGION: &str = "us-east-1";

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub nodes: Vec<Ipv4Addr>,
    pub(crate) secret: String,
}

#[derive(Clone, Copy, Debug)]
pub enum Access {
    Read,
    Write,
}

impl Plan {
    pub fn new(nodes: Vec<Ipv4Addr>) -> io::Result<Self> {
        Ok(Self { nodes, secret: secret()? })
    }

    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(path)?)?)
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        private::write(path, serde_json::to_string_pretty(self)?)
    }

    /// What a client of the store needs in its environment. `scheme` is `http` or `https`.
    pub fn variables(&self, access: Access, scheme: &str) -> [(&'static str, String); 4] {
        let urls = self.nodes.iter().map(|node| format!("{scheme}://{node}:{GATEWAY_PORT}"));
        let (id, secret) = self.s3_key(access);
        [
            ("AWS_ENDPOINT", urls.collect::<Vec<_>>().join(",")),
            ("AWS_REGION", REGION.into()),
            ("AWS_ACCESS_KEY_ID", id),
            ("AWS_SECRET_ACCESS_KEY", secret),
        ]
    }

    pub(super) fn s3_key(&self, access: Access) -> (String, String) {
        let part = |name, bytes| hexadecimal(&self.derive(&format!("{access:?} {name}"))[..bytes]);
        (part("id", 10), part("secret", 20))
    }

    pub(super) fn uuid(&self, purpose: &str) -> String {
        let bytes = self.derive(&format!("uuid of {purpose}"));
        [0..4, 4..6, 6..8, 8..10, 10..16].map(|range| hexadecimal(&bytes[range])).join("-")
    }

    /// As a keyring holds it: the type (AES), a time of creation, the length and the key.
    pub(super) fn cephx_key(&self, entity: &str) -> String {
        let head = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 16, 0];
        BASE64_STANDARD.encode([&head, &self.derive(&format!("cephx {entity}"))[..16]].concat())
    }

    pub(super) fn derive(&self, purpose: &str) -> [u8; 32] {
        let key = blake3::derive_key("tidelock store plan", self.secret.as_bytes());
        blake3::keyed_hash(&key, purpose.as_bytes()).into()
    }
}
