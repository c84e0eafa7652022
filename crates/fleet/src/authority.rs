//! A fleet's certificate authority, and how its certificates name a member.
//!
//! A certificate says its member twice: for people in the subject, as `CN=NAME,OU=ROLE`, and for
//! rustls in its first DNS name. A client's expires. A server's doesn't: its end would stop the whole fleet.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::{Address, Credentials, Member, Role};

/// Follows `NAME.ROLE`. RFC 2606 keeps any real host from having such a name.
const MEMBER_DOMAIN: &str = ".tidelock.invalid";

#[derive(Serialize, Deserialize)]
pub(crate) struct Authority {
    name: String,
    certificate: String,
    key: String,
    /// The last that was drawn.
    #[serde(default)]
    serial: u64,
}

/// What a certificate is good for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    Server(&'a Address),
    Client { lifetime: Duration },
}

impl Authority {
    pub fn new(name: String) -> io::Result<Self> {
        let key = new_key().map_err(io::Error::other)?;
        let certificate = own_parameters(&name).self_signed(&key).map_err(io::Error::other)?;
        Ok(Self { name, certificate: certificate.pem(), key: key.serialize_pem(), serial: 0 })
    }

    /// Draws a serial number that is above all earlier ones. It is the time, so that also holds for an authority
    /// that was restored from a backup.
    pub fn next_serial(&mut self) -> u64 {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.serial = (self.serial + 1).max(now.as_millis() as u64);
        self.serial
    }

    /// Makes a new key for `member`.
    pub fn issue(&mut self, member: &Member, purpose: Purpose) -> io::Result<Credentials> {
        self.sign(member, purpose).map_err(io::Error::other)
    }

    fn sign(&mut self, member: &Member, purpose: Purpose) -> Result<Credentials, rcgen::Error> {
        let address = if let Purpose::Server(address) = purpose { Some(address) } else { None };
        let mut names = vec![format!("{}.{}{MEMBER_DOMAIN}", member.name, member.role)];
        names.extend(address.map(Address::host));
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name = DistinguishedName::new();
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, member.role.name());
        parameters.distinguished_name.push(DnType::CommonName, &member.name);
        parameters.serial_number = Some(self.next_serial().into());
        if let Purpose::Client { lifetime } = purpose {
            parameters.not_after = (SystemTime::now() + lifetime).into();
        }
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        parameters.extended_key_usages.extend(address.map(|_| ExtendedKeyUsagePurpose::ServerAuth));
        let issuer = Issuer::new(own_parameters(&self.name), KeyPair::from_pem(&self.key)?);
        let key = new_key()?;
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: parameters.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

/// With the library's default, P-384, a thousand workers' handshakes stall a keeper for seconds.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn own_parameters(name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

impl Member {
    /// Whom `certificate` names, which is only a claim until TLS has verified it.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let first = certificate.valid_dns_names().next()?;
        let (name, role) = first.strip_suffix(MEMBER_DOMAIN)?.split_once('.')?;
        let role = Role::ALL.into_iter().find(|known| known.name() == role)?;
        Some(Self { role, name: name.into() })
    }
}

#[test]
fn a_certificate_names_its_member() {
    use rustls::pki_types::pem::PemObject;

    let mut authority = Authority::new("test".into()).unwrap();
    let address = "a.keeper.tidelock.invalid:1".parse().unwrap();
    for role in Role::ALL {
        let member = Member { role, name: "s-1".into() };
        let issued = authority.issue(&member, Purpose::Server(&address)).unwrap();
        let certificate = CertificateDer::from_pem_slice(issued.certificate.as_bytes()).unwrap();
        assert_eq!(Member::of(&certificate), Some(member));
        issued.server_config().unwrap();
        issued.client_config().unwrap();
    }
}

#[test]
fn a_clients_certificate_says_when_it_ends() {
    let mut authority = Authority::new("test".into()).unwrap();
    let member = Member { role: Role::Owner, name: "ann".into() };
    // X.509 writes times from 2050 on in another form.
    for lifetime in [0, 24, 24 * 365 * 50].map(Duration::from_hours) {
        let issued = authority.issue(&member, Purpose::Client { lifetime }).unwrap();
        let certificate = issued.read_certificate().unwrap();
        assert_eq!(certificate.serial, authority.serial);
        assert!(lifetime - certificate.time_left() < Duration::from_hours(1));
        assert_eq!(certificate.require_unexpired().is_err(), lifetime.is_zero());
        assert_eq!(certificate.is_due(), lifetime.is_zero());
    }
}
