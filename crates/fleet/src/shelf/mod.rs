//! A shelf: one machine's disk behind nginx, which stores, serves and deletes files by name. It has
//! no peers and vouches for nothing. This process only prepares its folder, and watches over it.

mod folder;
mod nginx;

use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use self::folder::Folder;
use self::nginx::Nginx;
use crate::{Address, Client, Credentials, Plan, Role, audit, random_hex};

const WATCH_INTERVAL: Duration = Duration::from_millis(200);
const ANNOUNCE_INTERVAL: Duration = Duration::from_secs(20);

pub struct Options {
    /// With less room on its file system, the shelf refuses writes.
    pub keep_free_bytes: u64,
    /// In place of the plan's address, if that is not one of this machine's own.
    pub listen: Option<SocketAddr>,
}

/// What a shelf serves at `/state`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct State {
    pub name: String,
    /// Drawn at each start, since the disk may then be another.
    pub start: String,
    pub free_bytes: u64,
    pub has_room: bool,
}

pub struct Shelf {
    // Declared first, so that it has ended when the folder is unlocked.
    nginx: Option<Nginx>,
    listen: SocketAddr,
    credentials: Credentials,
    folder: Folder,
    state: State,
    keep_free_bytes: u64,
    keepers: Client,
    address: Address,
}

impl Shelf {
    /// Starts nginx, which ends with the calling thread. An error is the user's to mend.
    pub fn start(plan: &Plan, folder: &Path, options: &Options) -> io::Result<Self> {
        let server = plan.own_server(Role::Shelf)?;
        let keepers = Client::new(plan)?;
        let folder = Folder::open(folder, plan)?;
        let try_to_listen = || match options.listen {
            Some(address) => TcpListener::bind(address),
            None => TcpListener::bind(server.address.to_string().to_socket_addrs()?.as_slice()),
        };
        let listen = try_to_listen().and_then(|socket| socket.local_addr()).map_err(|error| {
            let address = options.listen.map_or(server.address.to_string(), |own| own.to_string());
            io::Error::new(error.kind(), format!("can't listen on {address}: {error}"))
        })?;
        let (name, start) = (server.name.clone(), random_hex::<8>()?);
        let mut state = State { name, start, free_bytes: 0, has_room: false };
        state.measure(&folder, options.keep_free_bytes)?;
        let credentials = plan.credentials.clone();
        let nginx = Some(Nginx::start(&folder.path, listen, &credentials, &state)?);
        info!(shelf = state.name, %listen, has_room = state.has_room, "started");
        let (keep_free_bytes, address) = (options.keep_free_bytes, server.address.clone());
        Ok(Self { nginx, listen, credentials, folder, state, keep_free_bytes, keepers, address })
    }

    /// Returns only if nginx has ended by itself, or the folder has been changed.
    pub async fn serve(mut self) -> io::Error {
        let announcing = announce(self.keepers.clone(), self.address.clone());
        let watching = async {
            loop {
                tokio::time::sleep(WATCH_INTERVAL).await;
                if let Err(error) = self.watch() {
                    return error;
                }
            }
        };
        tokio::select! {
            never = announcing => match never {},
            error = watching => error,
        }
    }

    fn watch(&mut self) -> io::Result<()> {
        self.folder.check()?;
        let nginx = self.revived_nginx()?;
        let had_room = self.state.has_room;
        self.state.measure(&self.folder, self.keep_free_bytes)?;
        if self.state.has_room != had_room {
            let news = if had_room { "full, so writes are refused" } else { "there is room again" };
            info!(free_bytes = self.state.free_bytes, "{news}");
        }
        self.nginx.insert(nginx).publish(&self.state)
    }

    /// Takes nginx, or starts another if a signal has ended it.
    fn revived_nginx(&mut self) -> io::Result<Nginx> {
        let mut nginx = self.nginx.take().expect("an error ends the shelf");
        let Some(signal) = nginx.master.child.try_wait()?.and_then(|status| status.signal()) else {
            return nginx.master.check().map(|()| nginx);
        };
        warn!(signal, "nginx was killed, and is started again");
        drop(nginx);
        self.state.start = random_hex::<8>()?;
        Nginx::start(&self.folder.path, self.listen, &self.credentials, &self.state)
    }
}

/// Tells the keepers of this shelf again and again, since their ledger may go back.
async fn announce(keepers: Client, address: Address) -> Infallible {
    loop {
        let joined = audit::join(&keepers, &address).await;
        let pause = joined.inspect_err(|error| warn!(%error, "can't join the fleet yet"));
        tokio::time::sleep(pause.map_or(ANNOUNCE_INTERVAL / 10, |()| ANNOUNCE_INTERVAL)).await;
    }
}

impl State {
    fn measure(&mut self, folder: &Folder, keep_free_bytes: u64) -> io::Result<()> {
        self.free_bytes = folder.free_bytes()?;
        self.has_room = folder.set_has_room(self.free_bytes > keep_free_bytes);
        Ok(())
    }
}
