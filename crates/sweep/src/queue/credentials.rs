//! Where the NATS servers are, and how to be let in. Secrets come from the variables that NATS's own
//! tools read, or from the address, and are never shown.

use std::env;
use std::net::ToSocketAddrs;
use std::time::Duration;

use async_nats::{Client, ConnectErrorKind, ConnectOptions, ServerAddr};

use crate::{Error, Result};

/// A connection is given up after three of these without an answer.
const PING_PERIOD: Duration = Duration::from_secs(1);
/// Then the next server is tried.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

const CREDENTIALS: &str =
    "NATS_USER and NATS_PASSWORD, NATS_TOKEN, NATS_CREDS, or NATS_CERT and NATS_KEY";

#[derive(Clone)]
pub struct QueueAddress {
    servers: Vec<ServerAddr>,
    allows_strangers: bool,
}

impl QueueAddress {
    /// `list` has commas between servers. Whoever can write to the queue decides what workers do, so
    /// unless `allows_strangers`, a queue that anyone on the network could write to is refused.
    pub fn new(list: &str, allows_strangers: bool) -> Result<Self> {
        let help = "write nats://HOST:PORT or tls://HOST:PORT, or several with commas between them";
        // In a mistyped address, a secret could pass for the host's name, which messages show.
        let parse = |text: &str| {
            let server = text.parse::<ServerAddr>().ok()?;
            (server.username().is_some() || !text.contains('@')).then_some(server)
        };
        let servers = list.split(',').map(parse).collect::<Option<_>>();
        let servers =
            servers.ok_or_else(|| Error::refused("the queue's address is malformed", help))?;
        let address = Self { servers, allows_strangers };
        let has_variable = ["NATS_USER", "NATS_TOKEN", "NATS_CREDS", "NATS_CERT"].map(variable);
        let has_user = address.servers.iter().any(|server| server.username().is_some());
        address.require_safety(has_user || has_variable.iter().any(Option::is_some))?;
        Ok(address)
    }

    pub(crate) async fn connect(&self) -> Result<Client> {
        let options = self.credentials().await?.name("tidelock").ping_interval(PING_PERIOD);
        let options = options.ignore_discovered_servers().max_reconnects(None);
        let options = options.connection_timeout(CONNECT_TIMEOUT);
        let client = options.connect(&*self.servers).await.map_err(|error| match error.kind() {
            ConnectErrorKind::AuthorizationViolation | ConnectErrorKind::Authentication => {
                Error::refused("the queue refused our credentials", format!("set {CREDENTIALS}"))
            }
            _ => Error::queue(error),
        })?;
        let server = client.server_info();
        self.require_safety(
            server.auth_required || server.tls_required && variable("NATS_CERT").is_some(),
        )?;
        Ok(client)
    }

    fn require_safety(&self, is_authenticated: bool) -> Result<()> {
        let is_remote = |server: &&ServerAddr| {
            let addresses = (server.host(), server.port()).to_socket_addrs();
            !addresses.is_ok_and(|mut all| all.all(|address| address.ip().is_loopback()))
        };
        match self.servers.iter().find(is_remote) {
            Some(server) if !is_authenticated && !self.allows_strangers => Err(Error::refused(
                format!("the queue at {} is unauthenticated, and not on loopback", server.host()),
                format!(
                    "have it ask for credentials, and set {CREDENTIALS}; or pass --allow-unauthenticated"
                ),
            )),
            _ => Ok(()),
        }
    }

    async fn credentials(&self) -> Result<ConnectOptions> {
        let mut options = ConnectOptions::new();
        let in_address = self.servers.iter().find_map(|server| {
            Some((server.username()?.to_owned(), server.password().map(str::to_owned)))
        });
        let in_variables = variable("NATS_USER").map(|user| (user, variable("NATS_PASSWORD")));
        match in_address.or(in_variables).or(variable("NATS_TOKEN").map(|token| (token, None))) {
            Some((user, Some(password))) => options = options.user_and_password(user, password),
            Some((token, None)) => options = options.token(token),
            None => {}
        }
        if let Some(path) = variable("NATS_CREDS") {
            let help = "set NATS_CREDS to the path of a credentials file";
            let unreadable = |error: std::io::Error| {
                Error::refused(format!("can't use NATS_CREDS: {}", error.kind()), help)
            };
            options = options.credentials_file(path).await.map_err(unreadable)?;
        }
        if let Some(path) = variable("NATS_CA") {
            options = options.add_root_certificates(path.into()).require_tls(true);
        }
        if let (Some(certificate), Some(key)) = (variable("NATS_CERT"), variable("NATS_KEY")) {
            options =
                options.add_client_certificate(certificate.into(), key.into()).require_tls(true);
        }
        Ok(options)
    }
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}
