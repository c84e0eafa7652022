//! `/proc/sys/net`. It tells how the simulated stack behaves, so that little of it can be changed.

use linux_raw_sys::net::{TCP_KEEPCNT, TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_SYNCNT};
use tidelock_net::routing::{ALL_INTERFACES, NEW_INTERFACES, Settings};

use super::Shape::{self, *};
use super::{Subject, Table, line, sysctl_tcp as tcp};
use crate::filesystem::pseudo::{Tuning, number_in};
use crate::prelude::*;
use crate::socket::interfaces;
use crate::socket::tuning::{self, Side, Tunable};

pub const ENTRIES: Table = &[
    ("core", Dir(SOCKETS)),
    ("ipv4", Dir(IPV4)),
    ("ipv6", Dir(IPV6)),
    ("unix", Dir(&[("max_dgram_qlen", Obeyed("512"))])),
];

const SOCKETS: Table = &[
    ("default_qdisc", tcp::QUEUE),
    ("optmem_max", Obeyed("131072")),
    ("rmem_default", Tuned(&Tunable::DatagramBuffer(Side::Receive))),
    ("rmem_max", Tuned(&Tunable::MostReceiveBuffer)),
    ("somaxconn", Tuned(&Tunable::MostBacklog)),
    ("wmem_default", Tuned(&Tunable::DatagramBuffer(Side::Send))),
    ("wmem_max", Tuned(&Tunable::MostSendBuffer)),
    (
        "",
        Rows(lines! {
            Setting {
                "busy_poll": "0", "busy_read": "0", "dev_weight": "64", "message_burst": "10",
                "message_cost": "5", "netdev_budget": "300", "netdev_budget_usecs": "2000",
                "netdev_max_backlog": "1000", "netdev_tstamp_prequeue": "1", "rps_sock_flow_entries": "0",
                "warnings": "0",
            }
        }),
    ),
    (
        "",
        Lacking(
            "dev_weight_rx_bias dev_weight_tx_bias devconf_inherit_init_net
            fb_tunnels_only_for_init_net gro_normal_batch high_order_alloc_disable max_skb_frags netdev_rss_key
            netdev_unregister_timeout_secs skb_defer_max tstamp_allow_data txrehash",
        ),
    ),
];

const IPV4: Table = &[
    ("conf", Dir(&each_interface(&Dir(IPV4_INTERFACE)))),
    ("ip_default_ttl", Obeyed("64")),
    ("ip_forward", V4_FORWARDING),
    ("ip_local_port_range", Obeyed("32768\t60999")),
    ("ip_unprivileged_port_start", Obeyed("0")),
    ("ping_group_range", Obeyed("0\t2147483647")),
    ("tcp_adv_win_scale", Obeyed("1")),
    ("tcp_allowed_congestion_control", Obeyed("reno cubic bbr")),
    ("tcp_available_congestion_control", Fixed("reno cubic bbr")),
    ("tcp_congestion_control", tcp::CONGESTION_CONTROL),
    ("tcp_fastopen", Obeyed("1")),
    ("tcp_fin_timeout", Obeyed("60")),
    ("tcp_keepalive_intvl", Tuned(&Tunable::Tcp(TCP_KEEPINTVL))),
    ("tcp_keepalive_probes", Tuned(&Tunable::Tcp(TCP_KEEPCNT))),
    ("tcp_keepalive_time", Tuned(&Tunable::Tcp(TCP_KEEPIDLE))),
    ("tcp_max_syn_backlog", Obeyed("4096")),
    ("tcp_max_orphans", Ceiling("65536", 65_536)),
    ("tcp_max_tw_buckets", Ceiling("65536", 65_536)),
    ("tcp_moderate_rcvbuf", Planned(|kernel, _| line(u8::from(kernel.plan.receive_buffer.is_none_or(|it| it.autotunes))))),
    ("tcp_notsent_lowat", Tuned(&Tunable::UnsentLowWater)),
    ("tcp_retries2", Obeyed("15")),
    ("tcp_rmem", tcp::RECEIVE_BUFFER),
    ("tcp_sack", Obeyed("1")),
    ("tcp_slow_start_after_idle", Tuned(&Tunable::SlowStartAfterIdle)),
    ("tcp_syn_retries", Tuned(&Tunable::Tcp(TCP_SYNCNT))),
    ("tcp_synack_retries", Obeyed("5")),
    ("tcp_timestamps", Obeyed("1")),
    ("tcp_window_scaling", Obeyed("1")),
    ("tcp_wmem", tcp::SEND_BUFFER),
    (
        "",
        Rows(lines! {
            Setting {
                "inet_peer_maxttl": "600", "inet_peer_minttl": "120", "inet_peer_threshold": "65664",
                "ip_dynaddr": "0", "ip_early_demux": "1", "tcp_early_demux": "1", "tcp_low_latency": "0",
                "tcp_mem": "188319\t251092\t376638",
                "tcp_no_metrics_save": "1", "udp_early_demux": "1", "udp_mem": "376638\t502185\t753276",
                "udp_rmem_min": "4096", "udp_wmem_min": "4096",
            }
            Obeyed {
                "icmp_echo_ignore_all": "0", "icmp_echo_ignore_broadcasts": "1", "igmp_max_memberships": "20",
                "ip_local_reserved_ports": "", "ip_no_pmtu_disc": "0", "ip_nonlocal_bind": "0",
                "tcp_abort_on_overflow": "0", "tcp_ecn": "0", "tcp_mtu_probing": "0",
                "tcp_orphan_retries": "0", "tcp_retries1": "3", "tcp_rfc1337": "0", "tcp_stdurg": "0",
                "tcp_syncookies": "1", "tcp_tw_reuse": "2",
            }
        }),
    ),
    (
        "",
        Lacking(
            "fib_notify_on_flag_change fib_sync_mem fwmark_reflect icmp_echo_enable_probe
            icmp_errors_use_inbound_ifaddr icmp_ignore_bogus_error_responses icmp_msgs_burst icmp_msgs_per_sec
            icmp_ratelimit icmp_ratemask igmp_link_local_mcast_reports igmp_max_msf igmp_qrv ip_autobind_reuse
            ip_forward_update_priority ip_forward_use_pmtu ipfrag_high_thresh ipfrag_low_thresh ipfrag_max_dist
            ipfrag_time neigh route tcp_app_win tcp_autocorking tcp_available_ulp tcp_base_mss
            tcp_challenge_ack_limit tcp_comp_sack_delay_ns tcp_comp_sack_nr tcp_comp_sack_slack_ns tcp_dsack
            tcp_early_retrans tcp_ecn_fallback tcp_fack tcp_fastopen_blackhole_timeout_sec tcp_fastopen_key
            tcp_frto tcp_fwmark_accept tcp_invalid_ratelimit tcp_limit_output_bytes tcp_max_reordering
            tcp_migrate_req tcp_min_rtt_wlen tcp_min_snd_mss tcp_min_tso_segs tcp_mtu_probe_floor
            tcp_no_ssthresh_metrics_save tcp_pacing_ca_ratio tcp_pacing_ss_ratio tcp_probe_interval
            tcp_probe_threshold tcp_recovery tcp_reflect_tos tcp_reordering tcp_retrans_collapse
            tcp_thin_linear_timeouts tcp_tso_win_divisor tcp_workaround_signed_windows",
        ),
    ),
];

const IPV4_INTERFACE: Table = &[
    ("accept_local", ACCEPT_LOCAL),
    ("forwarding", V4_FORWARDING),
    ("promote_secondaries", PROMOTE_SECONDARIES),
    ("rp_filter", RP_FILTER),
    (
        "",
        Rows(lines! {
            Obeyed {
                "mc_forwarding": "0", "proxy_arp": "0", "route_localnet": "0",
            }
            Setting {
                "accept_redirects": "0", "accept_source_route": "0", "arp_accept": "0",
                "arp_announce": "0", "arp_filter": "0", "arp_ignore": "0", "arp_notify": "0",
                "force_igmp_version": "0", "log_martians": "0",
                "secure_redirects": "0", "send_redirects": "0",
            }
        }),
    ),
    (
        "",
        Lacking(
            "bc_forwarding bootp_relay disable_policy disable_xfrm drop_gratuitous_arp
            ignore_routes_with_linkdown medium_id proxy_arp_pvlan shared_media src_valid_mark tag",
        ),
    ),
];

const IPV6: Table = &[
    ("bindv6only", Obeyed("0")),
    ("conf", Dir(&each_interface(&Dir(IPV6_INTERFACE)))),
    ("ip_nonlocal_bind", Obeyed("0")),
    (
        "",
        Lacking(
            "anycast_src_echo_reply auto_flowlabels flowlabel_consistency flowlabel_reflect
            flowlabel_state_ranges fwmark_reflect icmp idgen_delay idgen_retries ip6frag_high_thresh
            ip6frag_low_thresh ip6frag_time mld_max_msf mld_qrv neigh route",
        ),
    ),
];

const IPV6_INTERFACE: Table = &[
    ("addr_gen_mode", ADDR_GEN_MODE),
    ("disable_ipv6", DISABLE_IPV6),
    ("forwarding", V6_FORWARDING),
    (
        "",
        Rows(lines! {
            Obeyed {
                "hop_limit": "64", "proxy_ndp": "0",
                "use_tempaddr": "0",
            }
            Setting {
                "accept_dad": "0", "accept_ra": "0", "accept_redirects": "0", "accept_source_route": "0",
                "autoconf": "0", "dad_transmits": "0", "force_mld_version": "0",
                "max_addresses": "16", "router_solicitations": "0",
            }
        }),
    ),
    (
        "",
        Lacking(
            "accept_ra_defrtr accept_ra_mtu accept_ra_pinfo disable_policy keep_addr_on_down mtu ndisc_notify
            stable_secret temp_prefered_lft temp_valid_lft",
        ),
    ),
];

/// An entry that is about no interface, such as `ip_forward`, has the same subject as one about all.
const fn each_interface(settings: &'static Shape) -> [(&'static str, Shape); 3] {
    [
        ("all", About(ALL_INTERFACES, settings)),
        ("default", About(NEW_INTERFACES, settings)),
        ("", Named(super::network::names, settings)),
    ]
}

fn show(kernel: &Kernel, subject: Subject, setting: fn(Settings) -> u8) -> Result<Vec<u8>> {
    line(setting(interfaces::routing(kernel).settings(subject.number).ok_or(Errno::ENODEV)?))
}

/// What is written for all interfaces has an effect of its own, or else it `spreads` to each.
fn change(
    kernel: &mut Kernel,
    subject: Subject,
    text: &[u8],
    spreads: bool,
    set: fn(&mut Settings, u8),
) -> Result<()> {
    let value = number_in(text)?.min(u8::MAX.into()) as u8;
    interfaces::reconfigure(kernel, |routing| match spreads {
        true => routing.spread_settings(subject.number, |settings| set(settings, value)),
        false => routing.change_settings(subject.number, |settings| set(settings, value)),
    });
    Ok(())
}

const V4_FORWARDING: Shape = Control(
    |kernel, subject| show(kernel, subject, |it| it.forwards.v4.into()),
    |kernel, subject, text| change(kernel, subject, text, true, |it, on| it.forwards.v4 = on != 0),
);
const V6_FORWARDING: Shape = Control(
    |kernel, subject| show(kernel, subject, |it| it.forwards.v6.into()),
    |kernel, subject, text| change(kernel, subject, text, true, |it, on| it.forwards.v6 = on != 0),
);
const DISABLE_IPV6: Shape = Control(
    |kernel, subject| show(kernel, subject, |it| (!it.has_ipv6).into()),
    |kernel, subject, text| change(kernel, subject, text, true, |it, off| it.has_ipv6 = off == 0),
);
const RP_FILTER: Shape = Control(
    |kernel, subject| show(kernel, subject, |it| it.reverse_path_filter),
    |kernel, subject, text| {
        change(kernel, subject, text, false, |it, mode| it.reverse_path_filter = mode)
    },
);
const ACCEPT_LOCAL: Shape = Control(
    |kernel, subject| show(kernel, subject, |it| it.accepts_local.into()),
    |kernel, subject, text| {
        change(kernel, subject, text, false, |it, on| it.accepts_local = on != 0)
    },
);
/// We lack the modes that make an address from a secret or at random.
const ADDR_GEN_MODE: Shape = Control(
    |kernel, subject| show(kernel, subject, |it| (!it.makes_link_local).into()),
    |kernel, subject, text| match number_in(text)? {
        0 | 1 => change(kernel, subject, text, true, |it, mode| it.makes_link_local = mode == 0),
        _ => {
            Err(Error::unsupported("write:/proc/sys/net/ipv6/conf/*/addr_gen_mode", Errno::EACCES))
        }
    },
);
const PROMOTE_SECONDARIES: Shape = Control(
    |kernel, subject| show(kernel, subject, |it| it.promotes_secondaries.into()),
    |kernel, subject, text| {
        change(kernel, subject, text, false, |it, on| it.promotes_secondaries = on != 0)
    },
);

impl Tuning for Tunable {
    fn get(&self, kernel: &mut Kernel) -> u64 {
        tuning::get(kernel, *self).into()
    }

    fn set(&self, kernel: &mut Kernel, value: u64) -> bool {
        u32::try_from(value).is_ok_and(|value| tuning::set(kernel, *self, value))
    }
}
