//! The features, written `call:NAME`, that a scenario can list as `absent`. Any other entry of that
//! form could have no effect, and is refused.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use linux_raw_sys::errno::{EAFNOSUPPORT, EINVAL, ENOPROTOOPT, ENOTTY};
use linux_raw_sys::net::{
    IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, IPPROTO_UDP, SOL_NETLINK, SOL_SOCKET,
};
use linux_raw_sys::netlink::*;
use linux_raw_sys::prctl::*;

use crate::constants::{
    FAMILIES, IOCTLS, IP_LEVEL, IPV6_LEVEL, SOCKET_LEVEL, TCP_LEVEL, Table, feature,
};
use crate::io_uring::Opcode;
use crate::table;

/// For each call, the other names by which the kernel stops a run at something that it lacks.
#[rustfmt::skip]
const GAPS: &[(&str, &str)] = &[
    ("adjtimex", "ADJ_STATUS ADJ_OFFSET"),
    ("clone", "namespaces unshared_thread CLONE_SIGHAND"),
    ("clone3", "set_tid"),
    ("close_range", "CLOSE_RANGE_UNSHARE"),
    ("connect", "IPPROTO_SCTP IP_TRANSPARENT other_interface"),
    ("execve", "ia32 file_capabilities"),
    ("getsockopt", "IP_PKTOPTIONS SOL_SCTP ICMP_FILTER"),
    ("io_submit", "IOCB_CMD_POLL stream"),
    ("io_uring_enter", "buffer_of_another_process sqpoll_of_another_process IORING_ENTER_EXT_ARG_REG \
        IORING_FEAT_MIN_TIMEOUT IORING_OP_NOP+flags IORING_OP_SEND+IOSQE_BUFFER_SELECT \
        IORING_RECVSEND_BUNDLE IORING_SEND_VECTORIZED MSG_PEEK+MSG_WAITALL remapped_buffer"),
    ("io_uring_register", "IOU_PBUF_RING_INC IORING_REGISTER_RESTRICTIONS IORING_REGISTER_NAPI \
        IORING_UNREGISTER_NAPI IORING_REGISTER_CLOCK IORING_REGISTER_CLONE_BUFFERS \
        IORING_REGISTER_SEND_MSG_RING IORING_REGISTER_ZCRX_IFQ IORING_REGISTER_RESIZE_RINGS \
        IORING_REGISTER_MEM_REGION IORING_REGISTER_QUERY"),
    ("io_uring_setup", "IORING_SETUP_NO_MMAP IORING_SETUP_HYBRID_IOPOLL IORING_SETUP_CQE_MIXED \
        IORING_SETUP_SQE_MIXED IORING_SETUP_SQ_REWIND"),
    ("ioctl", "EXTPROC ECHOPRT inode_flags nsfs IFF_TAP"),
    ("kcmp", "KCMP_VM KCMP_FILES KCMP_FS KCMP_SIGHAND KCMP_IO KCMP_SYSVSEM KCMP_EPOLL_TFD"),
    ("keyctl", "other_keyrings KEYCTL_JOIN_SESSION_KEYRING KEYCTL_UPDATE KEYCTL_CHOWN KEYCTL_SETPERM \
        KEYCTL_DESCRIBE KEYCTL_CLEAR KEYCTL_UNLINK KEYCTL_SEARCH KEYCTL_READ \
        KEYCTL_INSTANTIATE KEYCTL_NEGATE KEYCTL_SET_REQKEY_KEYRING KEYCTL_SET_TIMEOUT \
        KEYCTL_ASSUME_AUTHORITY KEYCTL_GET_SECURITY KEYCTL_SESSION_TO_PARENT KEYCTL_REJECT \
        KEYCTL_INSTANTIATE_IOV KEYCTL_INVALIDATE KEYCTL_GET_PERSISTENT KEYCTL_DH_COMPUTE \
        KEYCTL_PKEY_QUERY KEYCTL_PKEY_ENCRYPT KEYCTL_PKEY_DECRYPT KEYCTL_PKEY_SIGN \
        KEYCTL_PKEY_VERIFY KEYCTL_RESTRICT_KEYRING KEYCTL_MOVE KEYCTL_CAPABILITIES \
        KEYCTL_WATCH_KEY"),
    ("madvise", "MADV_HWPOISON"),
    ("memfd_create", "MFD_HUGETLB"),
    ("mq_notify", "SIGEV_THREAD"),
    ("msgctl", "listing"),
    ("msgrcv", "MSG_COPY"),
    ("openat", "/dev/net/tun"),
    ("pipe2", "O_NOTIFICATION_PIPE"),
    ("process_vm_readv", "other_process"),
    ("recvmsg", "SOCK_STREAM+SO_TIMESTAMP"),
    ("rt_sigreturn", "single_step"),
    ("sched_setattr", "SCHED_DEADLINE flags"),
    ("seccomp", "listener"),
    ("semctl", "listing"),
    ("sendmsg", "IP_RETOPTS SO_MARK SO_PRIORITY IPV6_RECVPATHMTU IP_TRANSPARENT other_interface \
        IPPROTO_SCTP MSG_ZEROCOPY AF_NETLINK+nl_pid AF_UNIX+MSG_OOB RTM_NEWLINK RTM_DELLINK \
        RTM_SETLINK RTM_NEWADDR RTM_DELADDR RTM_NEWROUTE RTM_DELROUTE RTM_NEWNEIGH \
        RTM_DELNEIGH RTM_GETNEIGH RTM_NEWRULE RTM_DELRULE RTM_GETRULE RTM_NEWQDISC \
        RTM_DELQDISC RTM_GETQDISC RTM_NEWTCLASS RTM_DELTCLASS RTM_GETTCLASS RTM_NEWTFILTER \
        RTM_DELTFILTER RTM_GETTFILTER RTM_NEWACTION RTM_DELACTION RTM_GETACTION RTM_NEWPREFIX \
        RTM_NEWMULTICAST RTM_DELMULTICAST RTM_GETMULTICAST RTM_NEWANYCAST RTM_DELANYCAST \
        RTM_GETANYCAST RTM_NEWNEIGHTBL RTM_GETNEIGHTBL RTM_SETNEIGHTBL RTM_NEWNDUSEROPT \
        RTM_NEWADDRLABEL RTM_DELADDRLABEL RTM_GETADDRLABEL RTM_GETDCB RTM_SETDCB \
        RTM_NEWNETCONF RTM_DELNETCONF RTM_GETNETCONF RTM_NEWMDB RTM_DELMDB RTM_GETMDB \
        RTM_NEWNSID RTM_DELNSID RTM_GETNSID RTM_NEWSTATS RTM_GETSTATS RTM_SETSTATS \
        RTM_NEWCACHEREPORT RTM_NEWCHAIN RTM_DELCHAIN RTM_GETCHAIN RTM_NEWNEXTHOP \
        RTM_DELNEXTHOP RTM_GETNEXTHOP RTM_NEWLINKPROP RTM_DELLINKPROP RTM_GETLINKPROP \
        RTM_NEWVLAN RTM_DELVLAN RTM_GETVLAN RTM_NEWNEXTHOPBUCKET RTM_DELNEXTHOPBUCKET \
        RTM_GETNEXTHOPBUCKET RTM_NEWTUNNEL RTM_DELTUNNEL RTM_GETTUNNEL SOF_TIMESTAMPING_TX_SOFTWARE AUDIT_GET AUDIT_SET \
        AUDIT_LIST AUDIT_ADD AUDIT_DEL AUDIT_SIGNAL_INFO AUDIT_ADD_RULE AUDIT_DEL_RULE \
        AUDIT_LIST_RULES AUDIT_TRIM AUDIT_MAKE_EQUIV AUDIT_TTY_GET AUDIT_TTY_SET \
        AUDIT_SET_FEATURE AUDIT_GET_FEATURE SOCK_DIAG_SINGLE NETLINK_DIAG INET_DIAG_BYTECODE \
        IPV6_2292PKTINFO IPV6_2292HOPOPTS IPV6_2292DSTOPTS IPV6_2292RTHDR IPV6_FLOWINFO \
        IPV6_HOPOPTS IPV6_RTHDRDSTOPTS IPV6_RTHDR IPV6_DSTOPTS IPV6_DONTFRAG"),
    ("setsockopt", "SOCK_STREAM+MCAST_JOIN_GROUP SOL_SCTP TCP_CONGESTION SO_TIMESTAMPING ICMP_FILTER"),
    ("settimeofday", "timezone"),
    ("shmctl", "listing"),
    ("socket", "AF_PACKET IPPROTO_SCTP IPPROTO_UDPLITE SOCK_DCCP SOCK_RAW NETLINK_USERSOCK \
        NETLINK_FIREWALL NETLINK_NFLOG NETLINK_XFRM NETLINK_SELINUX NETLINK_ISCSI \
        NETLINK_FIB_LOOKUP NETLINK_CONNECTOR NETLINK_NETFILTER NETLINK_IP6_FW NETLINK_DNRTMSG \
        NETLINK_KOBJECT_UEVENT NETLINK_GENERIC NETLINK_SCSITRANSPORT NETLINK_ECRYPTFS \
        NETLINK_RDMA NETLINK_CRYPTO NETLINK_SMC"),
    ("splice", "AF_UNIX+SO_RCVLOWAT MSG_OOB"),
    ("unshare", "namespaces threads"),
];

/// The calls whose gaps may be named by a path, and by a number.
const BY_PATH: [&str; 2] = ["open", "write"];
const BY_NUMBER: [&str; 4] = ["ioctl", "personality", "sendmsg", "socket"];

const UDP_LEVEL: Table = &[
    ("UDP_CORK", 1),
    ("UDP_ENCAP", 100),
    ("UDP_NO_CHECK6_TX", 101),
    ("UDP_NO_CHECK6_RX", 102),
    ("UDP_SEGMENT", 103),
    ("UDP_GRO", 104),
];
const NETLINK_LEVEL: Table = table![
    NETLINK_PKTINFO NETLINK_BROADCAST_ERROR NETLINK_NO_ENOBUFS NETLINK_CAP_ACK NETLINK_EXT_ACK
    NETLINK_GET_STRICT_CHK NETLINK_LISTEN_ALL_NSID NETLINK_LIST_MEMBERSHIPS
];
const LEVELS: [(u32, Table); 6] = [
    (SOL_SOCKET, SOCKET_LEVEL),
    (IPPROTO_IP as u32, IP_LEVEL),
    (IPPROTO_IPV6 as u32, IPV6_LEVEL),
    (IPPROTO_TCP as u32, TCP_LEVEL),
    (IPPROTO_UDP as u32, UDP_LEVEL),
    (SOL_NETLINK, NETLINK_LEVEL),
];
const PRCTLS: Table = table![
    PR_SET_SECCOMP PR_GET_SECCOMP PR_SET_NO_NEW_PRIVS PR_SET_CHILD_SUBREAPER PR_SET_THP_DISABLE
    PR_SET_TSC PR_SET_MM PR_MCE_KILL PR_SET_IO_FLUSHER PR_SET_SYSCALL_USER_DISPATCH
];

/// The feature that a call's arguments select, and the errno of a Linux that lacks it. These can be
/// absent even if we have them, as can the operations of io_uring.
pub fn selected_by(call: &str, arguments: &[u64; 6]) -> Option<(String, u32)> {
    let [first, second, third, ..] = arguments.map(|argument| argument as u32);
    let (table, number, errno) = match call {
        "getsockopt" | "setsockopt" => {
            (LEVELS.iter().find(|it| it.0 == second)?.1, third, ENOPROTOOPT)
        }
        "ioctl" => (IOCTLS, second, ENOTTY),
        "prctl" => (PRCTLS, first, EINVAL),
        "socket" => (FAMILIES, first, EAFNOSUPPORT),
        _ => return None,
    };
    Some((feature(call, table, number), errno))
}

/// Every name that may follow `call` and a colon, apart from paths and numbers.
pub fn names_for(call: &str) -> impl Iterator<Item = &'static str> {
    let tables = match call {
        "getsockopt" | "setsockopt" => LEVELS.map(|level| level.1).to_vec(),
        "ioctl" => [IOCTLS].into(),
        "prctl" => [PRCTLS].into(),
        "socket" => [FAMILIES].into(),
        _ => [].into(),
    };
    let opcodes = if call == "io_uring_enter" { Opcode::ALL } else { &[] };
    let gaps = GAPS.iter().filter(move |gaps| gaps.0 == call).flat_map(|gaps| gaps.1.split(' '));
    let selected = tables.into_iter().flatten().map(|entry| entry.0);
    selected.chain(opcodes.iter().map(|opcode| opcode.name())).chain(gaps)
}

/// Whether `call:name` can have an effect. A final `*` stands for any ending.
pub fn is_known(call: &str, name: &str) -> bool {
    let start = name.strip_suffix('*');
    let fits = |known: &str| start.map_or(known == name, |start| known.starts_with(start));
    let has_prefix =
        |prefix: &str| name.starts_with(prefix) || start.is_some_and(|it| prefix.starts_with(it));
    let number = name.strip_prefix("0x").and_then(|digits| u64::from_str_radix(digits, 16).ok());
    let is_number =
        number.is_some_and(|it| format!("{it:#x}") == name) || start.is_some() && has_prefix("0x");
    names_for(call).any(fits)
        || BY_PATH.contains(&call) && (has_prefix("/proc/") || has_prefix("/sys/"))
        || BY_NUMBER.contains(&call) && is_number
}

/// Returns the entries of `absent` with which a program does without `feature`. If programs ask for a feature by
/// trying another part of it, which we have, that part must be absent too.
pub fn entries_to_do_without(feature: &str) -> Vec<&str> {
    match feature {
        "process_vm_readv:other_process" => ["process_vm_readv", "process_vm_writev"].into(),
        "connect:IPPROTO_SCTP"
        | "sendmsg:IPPROTO_SCTP"
        | "getsockopt:SOL_SCTP"
        | "setsockopt:SOL_SCTP" => ["socket:IPPROTO_SCTP"].into(),
        "sendmsg:MSG_ZEROCOPY" => ["setsockopt:SO_ZEROCOPY"].into(),
        _ => [feature].into(),
    }
}
