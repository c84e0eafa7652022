//! A node's `ceph.conf` and keyring. Both are written afresh at every start, and paths in them are
//! relative to the node's folder.

use std::fmt::Write;

use super::plan::{GATEWAY_PORT, MONITOR_PORT, Plan};
use super::{NodeOptions, room};

pub const GATEWAY: &str = "client.gateway";
/// Every object lies on this many nodes, and a write is confirmed only by all of those that are up.
pub const COPIES: u64 = 3;
/// With fewer copies up, Ceph neither writes nor reads.
pub const MIN_COPIES: u64 = 2;
/// So much of an object is written in one step, as its *head*. The rest is its *tail*.
/// An OSD takes no write of over 90 MB.
const HEAD_BYTES: u64 = 64 << 20;

/// With these a silent node stalls requests for about 8 s, and with Ceph's defaults for 30 s. A node
/// that is only slow may be taken for dead, which costs time and nothing else.
const TIMEOUTS: &str = "
mon_lease = 3
mon_election_timeout = 2
mon_client_ping_interval = 1
mon_client_ping_timeout = 4
mon_client_hunt_interval = 1
mon_client_hunt_interval_max_multiple = 2
mon_sync_timeout = 10
mon_osd_adjust_heartbeat_grace = false
ms_max_backoff = 2
osd_heartbeat_interval = 1
osd_heartbeat_grace = 6
osd_mon_report_interval = 1
osd_max_markdown_count = 1000000
paxos_propose_interval = 0.1
";

/// Several stores may then share one machine's threads and its limit on asynchronous I/O.
const FRUGAL: &str = "
bdev_aio_max_queue_depth = 128
osd_op_num_shards = 2
osd_op_num_threads_per_shard = 2
rgw_thread_pool_size = 32
";

pub fn ceph_conf(plan: &Plan, index: usize, options: &NodeOptions) -> String {
    let (address, fsid) = (plan.nodes[index], plan.uuid("cluster"));
    let monitors = plan.nodes.iter().map(|node| format!("[v2:{node}:{MONITOR_PORT}]"));
    let monitors = monitors.collect::<Vec<_>>().join(" ");
    let listener = match &options.tls {
        None => format!("endpoint={address}:{GATEWAY_PORT}"),
        Some((certificate, key)) => format!(
            "ssl_endpoint={address}:{GATEWAY_PORT} ssl_certificate={} ssl_private_key={}",
            certificate.display(),
            key.display()
        ),
    };
    let disk_bytes = room::file_bytes(options.disk_bytes);
    let frugal = if options.is_frugal { FRUGAL } else { "" };
    let memory_bytes: u64 = if options.is_frugal { 1 << 30 } else { 4 << 30 };
    format!(
        "[global]
fsid = {fsid}
mon_host = {monitors}
ms_bind_msgr1 = false
keyring = keyring
auth_allow_insecure_global_id_reclaim = false
ms_cluster_mode = secure
ms_service_mode = secure
ms_client_mode = secure
run_dir = .
crash_dir = .
log_file =
mon_cluster_log_to_file = false
mon_data = mon
osd_data = osd
rgw_data = .
# These are shares of the whole file system. Below the second, a monitor exits.
mon_data_avail_warn = 2
mon_data_avail_crit = 1
osd_pool_default_size = {COPIES}
# A monitor holds the pools until its node says otherwise.
osd_pool_default_min_size = {COPIES}
# The gate relies on an object's copies staying on the same nodes, however long one is away.
mon_osd_down_out_interval = 0
# Weighted by size, a small node may never be drawn for a third copy that no other can take.
osd_crush_initial_weight = 1
osd_pool_default_pg_autoscale_mode = off
osd_class_update_on_start = false
bluestore_block_size = {disk_bytes}
# Ceph ignores a failed write to its log if that is buffered, as on a full file system, and confirms.
bluefs_buffered_io = false
osd_memory_target = {memory_bytes}
# Virtual disks pass for spinning ones, of which Ceph restores only ten objects a second.
osd_recovery_sleep_hdd = 0
osd_recovery_sleep_hybrid = 0
osd_max_backfills = 4
osd_scrub_auto_repair = true
osd_scrub_auto_repair_num_errors = 1000000000
# `store status` may be waiting for scrubs. An OSD then starts one each second.
osd_scrub_backoff_ratio = 0
osd_max_scrubs = 3
# Above the limits that a store is set up with.
osd_failsafe_full_ratio = 0.99
# Writes to a bucket stop while its index is split.
rgw_dynamic_resharding = false
{TIMEOUTS}{frugal}
[mon]
# A socket's path can't be long, and the folder's may be.
admin_socket = /proc/self/cwd/mon.asok
[osd]
admin_socket = /proc/self/cwd/osd.asok
public_addr = {address}
cluster_addr = {address}
crush_location = root=default host=node{index}
[client]
admin_socket =
[{GATEWAY}]
admin_socket = /proc/self/cwd/gateway.asok
rgw_enable_apis = s3
# A gateway that was cut off may repeat a write that has been made, and so point an object at a tail
# that is garbage. So no garbage is deleted, and all but a large input is too small to have a tail.
rgw_enable_gc_threads = false
rgw_max_chunk_size = {HEAD_BYTES}
rgw_obj_stripe_size = {HEAD_BYTES}
rgw_put_obj_min_window_size = {HEAD_BYTES}
# Reads would share this allowance with any writes that Ceph has parked.
objecter_inflight_op_bytes = 0
rgw_frontends = beast {listener} tcp_nodelay=1 max_connection_backlog=4096
"
    )
}

pub fn keyring(plan: &Plan) -> String {
    let mut entities = vec![
        ("mon.".to_owned(), ["allow *", "", ""]),
        ("client.admin".into(), ["allow *"; 3]),
        (GATEWAY.into(), ["allow rw", "allow rwx", "allow rw"]),
    ];
    let osd = |index| (format!("osd.{index}"), ["profile osd", "allow *", "profile osd"]);
    entities.extend((0..plan.nodes.len()).map(osd));
    let mut text = String::new();
    for (entity, capabilities) in entities {
        writeln!(text, "[{entity}]\nkey = {}", plan.cephx_key(&entity)).ok();
        for (service, capability) in ["mon", "osd", "mgr"].iter().zip(capabilities) {
            if !capability.is_empty() {
                writeln!(text, "caps {service} = \"{capability}\"").ok();
            }
        }
    }
    text
}
