//! One server of a JetStream cluster.

use std::io;

use tidelock_untrusted::private;

use crate::process::{Process, find};
use crate::{Cluster, NODES, Server};

pub const CLIENT_PORT: u16 = 14222;
const ROUTE_PORT: u16 = 16222;

pub fn start(cluster: &Cluster, node: usize) -> io::Result<Process> {
    let (disk, token) = (cluster.disk(Server::Queue(node)), &cluster.plan.queue_token);
    std::fs::create_dir_all(&disk)?;
    let route = |node| format!("\"nats://route:{token}@{}\"", cluster.socket(node, ROUTE_PORT));
    let routes: Vec<String> = (0..NODES).filter(|&other| other != node).map(route).collect();
    let configuration = format!(
        r#"
        server_name: queue{node}
        listen: "{clients}"
        authorization {{ token: "{token}" }}
        jetstream {{ store_dir: {disk:?} }}
        cluster {{
            name: tidelock
            listen: "{peers}"
            authorization {{ user: route, password: "{token}" }}
            routes: [{routes}]
        }}
        "#,
        clients = cluster.socket(node, CLIENT_PORT),
        peers = cluster.socket(node, ROUTE_PORT),
        routes = routes.join(", "),
    );
    let path = disk.with_extension("conf");
    private::write(&path, configuration)?;
    let program = find("nats-server", "apt-get install nats-server")?;
    cluster.machines[node]
        .start(program, &disk.with_extension("log"), |it| it.arg("--config").arg(&path))
}
