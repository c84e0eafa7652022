//! Where a server is reached: an IP address or a DNS name, and a port.

use std::fmt::{self, Display};
use std::net::IpAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use url::Host;

/// Written `HOST:PORT`, with an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    host: Host,
    pub port: u16,
}

impl Address {
    /// Reads `HOST:PORT`, or `HOST` alone if there is a `default_port`.
    pub fn parse(text: &str, default_port: Option<u16>) -> Result<Self, String> {
        let malformed = || format!("`{text}` is no address; write HOST:PORT, or [IPV6]:PORT");
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok().filter(|&port| port != 0)),
            None => (text, default_port),
        };
        let host = Host::parse(host).ok().filter(is_one_machine).ok_or_else(malformed)?;
        Ok(Self { host, port: port.ok_or_else(malformed)? })
    }

    /// The host as a certificate names it, with no brackets or final dot. Servers with the same host are taken
    /// to be on the same machine.
    pub fn host(&self) -> String {
        match &self.host {
            Host::Ipv6(address) => address.to_string(),
            host => host.to_string().trim_end_matches('.').into(),
        }
    }

    pub fn with_port(&self, port: u16) -> Self {
        Self { host: self.host.clone(), port }
    }

    /// The URL of `path`, which begins with a slash, on this server.
    pub fn url(&self, path: &str) -> String {
        format!("https://{self}{path}")
    }
}

fn is_one_machine(host: &Host) -> bool {
    match *host {
        Host::Domain(ref name) => rustls::pki_types::DnsName::try_from(name.as_str()).is_ok(),
        Host::Ipv4(address) => !IpAddr::from(address).is_unspecified(),
        Host::Ipv6(address) => !IpAddr::from(address).is_unspecified(),
    }
}

impl Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(&format!("{}:{}", self.host, self.port))
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse(text, None)
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[test]
fn an_address_names_one_machine_and_one_port() {
    let read = |text| Address::parse(text, Some(7)).map(String::from).ok();
    assert_eq!(read("10.0.0.1").unwrap(), "10.0.0.1:7");
    assert_eq!(read("Store.Example:80").unwrap(), "store.example:80");
    assert_eq!(read("[::1]").unwrap(), "[::1]:7");
    assert_eq!("[::1]:9".parse::<Address>().unwrap().host(), "::1");
    assert_eq!("a.example.:9".parse::<Address>().unwrap().host(), "a.example");
    for bad in ["", "::1", "0.0.0.0", "a:0", "a:70000", "a;b", "a b", "https://a", "a:"] {
        assert_eq!(read(bad), None, "{bad}");
    }
}
