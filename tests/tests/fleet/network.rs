//! Machines for the servers and the clients, as network namespaces that reach each other through the test's
//! own. That one lies in a user namespace, so no root is needed and the real network is untouched.

use std::env;
use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use tidelock_tests::fleet::{Layout, Process};
use tidelock_tests::{binary, eventually, execute};

use crate::rig::{SERVERS, SUBMITTER};

/// Each of the first has a keeper and a shelf, and each of the others one client.
const MACHINES: usize = SERVERS + SUBMITTER + 1;
const INSIDE: &str = "TIDELOCK_TEST_HAS_ITS_OWN_NETWORK";

pub struct Network {
    /// Each keeps a namespace alive.
    holders: [Process; MACHINES],
}

impl Network {
    /// A process with threads can't enter a user namespace. So this runs the calling test again in a
    /// new one, where it gets its network, and gives `None` once it has passed there.
    pub fn around_this_test() -> Option<Self> {
        if env::var_os(INSIDE).is_some() {
            return Some(Self::build());
        }
        // Cargo may need the real network.
        binary("tidelock");
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--net"]).arg(env::current_exe().unwrap());
        again.args(["--exact", std::thread::current().name().unwrap()]).env(INSIDE, "yes");
        execute(&mut again).expect(0).says("1 passed");
        None
    }

    fn build() -> Self {
        shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward");
        let holders = std::array::from_fn(|node| {
            let holder =
                Process::start("unshare", None, |command| command.args(["--net", "sleep", "inf"]));
            let (holder, ours) = (holder.unwrap(), fs::read_link("/proc/self/ns/net").unwrap());
            eventually("a namespace", || fs::read_link(namespace(&holder)).unwrap() != ours);
            let (pid, address) = (holder.child.id(), address(node));
            shell(&format!(
                "ip link add name to{node} up type veth peer name out netns {pid}
                 ip address add 10.0.{node}.1/24 dev to{node}
                 there='nsenter --net --target {pid} ip'
                 $there link set lo up; $there link set out up
                 $there address add {address}/24 dev out; $there route add default via 10.0.{node}.1"
            ));
            holder
        });
        Self { holders }
    }

    pub fn layout() -> Layout {
        let sites =
            || (0..SERVERS).map(|node| address(node).to_string().parse().unwrap()).collect();
        Layout { keepers: sites(), shelves: sites(), ..Layout::default() }
    }

    /// The words that run a command on that machine.
    pub fn wrapper(&self, machine: usize) -> Vec<String> {
        vec!["nsenter".into(), format!("--net={}", namespace(&self.holders[machine]))]
    }

    /// Packets between it and the other two vanish, and neither end is told.
    pub fn cut_from_peers(&self, node: usize) {
        (0..SERVERS).filter(|&peer| peer != node).for_each(|peer| self.cut_link(node, peer));
    }

    pub fn cut_link(&self, node: usize, peer: usize) {
        for (from, to) in [(node, peer), (peer, node)] {
            shell(&format!("ip rule add iif to{from} to {} blackhole", address(to)));
        }
    }

    /// Only those packets vanish that match `selector`, in the words of `iptables`.
    pub fn filter_link(&self, node: usize, peer: usize, selector: &str) {
        for (from, to) in [(node, peer), (peer, node)] {
            shell(&format!("iptables -A FORWARD -i to{from} -o to{to} {selector} -j DROP"));
        }
    }

    pub fn remove_filters(&self) {
        shell("iptables -F");
    }

    pub fn mend(&self) {
        shell("while ip rule delete blackhole; do :; done");
        self.remove_filters();
    }
}

fn address(node: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 0, node as u8, 2)
}

fn namespace(holder: &Process) -> String {
    format!("/proc/{}/ns/net", holder.child.id())
}

fn shell(script: &str) {
    execute(Command::new("sh").args(["-ec", script]).env("PATH", "/usr/bin:/usr/sbin")).expect(0);
}
