//! Mutual TLS. Each end trusts the fleet's own authority and no other, and checks whom the other
//! end's certificate names.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use reqwest::{Method, RequestBuilder};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig,
    SignatureScheme,
};
use tidelock_ledger::Hash;
use tidelock_untrusted::invalid;

use crate::{Certificate, Credentials, Member, Role, Server, locked};

/// Shorter than a server keeps a connection that isn't used.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The protocol that a keeper names for those of its connections that carry no rounds. It is HTTP/1.1 all the same.
pub(crate) const BULK: &[u8] = b"tidelock-bulk";

/// The only way to a fleet's servers of one role. A request reaches the very server that it is for, and
/// no other on that machine. Clones share their connections.
#[derive(Clone)]
pub(crate) struct Dialer {
    role: Role,
    config: Arc<ClientConfig>,
    by_host: Arc<WebPkiServerVerifier>,
    /// By the server's name.
    clients: Arc<Mutex<HashMap<String, reqwest::Client>>>,
}

/// Accepts a certificate only if it is good for its host, and names this member.
#[derive(Debug)]
struct OnlyMember {
    member: Member,
    by_host: Arc<WebPkiServerVerifier>,
}

impl Dialer {
    pub fn new(credentials: &Credentials, role: Role) -> io::Result<Self> {
        let by_host = WebPkiServerVerifier::builder_with_provider(credentials.roots()?, provider());
        let (config, by_host) = (credentials.client_config()?, by_host.build().map_err(invalid)?);
        Ok(Self { role, config: config.into(), by_host, clients: Arc::default() })
    }

    /// Its connections are for [`BULK`].
    pub fn with_own_connections(&self) -> Self {
        let mut config = ClientConfig::clone(&self.config);
        config.alpn_protocols = vec![BULK.into()];
        Self { config: config.into(), clients: Arc::default(), ..self.clone() }
    }

    /// `path` begins with a slash.
    pub fn request(&self, method: Method, server: &Server, path: &str) -> RequestBuilder {
        let mut clients = locked(&self.clients);
        let client = clients.entry(server.name.clone()).or_insert_with(|| self.client_of(server));
        client.request(method, server.address.url(path))
    }

    /// A client that goes only where it is sent: through no proxy, and after no redirection.
    fn client_of(&self, server: &Server) -> reqwest::Client {
        let member = Member { role: self.role, name: server.name.clone() };
        let verifier = OnlyMember { member, by_host: self.by_host.clone() };
        let mut config = ClientConfig::clone(&self.config);
        config.dangerous().set_certificate_verifier(Arc::new(verifier));
        // A session that is resumed shows no certificate, so no two servers share their sessions.
        config.resumption = Resumption::default();
        reqwest::Client::builder()
            .tls_backend_preconfigured(config)
            .https_only(true)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build()
            .expect("TLS is set up already, and nothing else can fail")
    }
}

impl ServerCertVerifier for OnlyMember {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        host: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verified = self.by_host.verify_server_cert(
            certificate,
            intermediates,
            host,
            ocsp_response,
            now,
        )?;
        match Member::of(certificate).as_ref() == Some(&self.member) {
            true => Ok(verified),
            false => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.by_host.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.by_host.supported_verify_schemes()
    }
}

impl Credentials {
    /// Admits only clients with a certificate. [`Member::of`](crate::Member::of) says whose it is.
    pub fn server_config(&self) -> io::Result<ServerConfig> {
        let clients = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider());
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(invalid)?
            .with_client_cert_verifier(clients.build().map_err(invalid)?)
            .with_single_cert(self.chain()?, self.private_key()?)
            .map_err(invalid)?;
        config.alpn_protocols = vec![BULK.into(), b"http/1.1".into()];
        Ok(config)
    }

    pub fn client_config(&self) -> io::Result<ClientConfig> {
        ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(invalid)?
            .with_root_certificates(self.roots()?)
            .with_client_auth_cert(self.chain()?, self.private_key()?)
            .map_err(invalid)
    }

    /// Names the authority that the other end must prove itself by. No other fleet can claim it.
    pub(crate) fn authority_hash(&self) -> io::Result<Hash> {
        Ok(Hash::of(&certificate(&self.authority)?))
    }

    pub fn read_certificate(&self) -> io::Result<Certificate> {
        let read = Certificate::read(&certificate(&self.certificate)?);
        read.ok_or_else(|| invalid("the certificate in the fleet's file names no member"))
    }

    fn roots(&self) -> io::Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        roots.add(certificate(&self.authority)?).map_err(invalid)?;
        Ok(roots.into())
    }

    fn chain(&self) -> io::Result<Vec<CertificateDer<'static>>> {
        Ok(vec![certificate(&self.certificate)?])
    }

    fn private_key(&self) -> io::Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(self.key.as_bytes())
            .map_err(|_| invalid("the key in the fleet's file is damaged"))
    }
}

fn certificate(pem: &str) -> io::Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes())
        .map_err(|_| invalid("a certificate in the fleet's file is damaged"))
}

#[expect(deprecated, reason = "it lacks post-quantum key exchange, but builds far quicker")]
fn provider() -> Arc<CryptoProvider> {
    // The default puts the slow P-384 first.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..ring::default_provider() }.into()
}
