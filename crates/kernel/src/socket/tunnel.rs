//! `/dev/net/tun`: an interface whose packets a program reads and writes, as in Linux's `drivers/net/tun.c`.
//!
//! The files of a tunnel with several queues all read from one. Nothing is offloaded to a reader, whatever it offers.

use core::cell::Cell;

use linux_raw_sys::general::{CAP_NET_ADMIN, S_IFCHR};
use linux_raw_sys::ioctl::*;
use tidelock_net::routing::{Interface, InterfaceKind, TunnelMode};
use tidelock_net::wire;
use tidelock_protocol::record::{Event, Packet};

use super::interfaces::{self, NAME_BYTES};
use super::ioctl::IfReq;
use crate::file::{Object, Transfer};
use crate::prelude::*;
use crate::user::text_of;

pub(super) const IFF_TUN: u16 = 0x1;
const IFF_TAP: u16 = 0x2;
pub(super) const IFF_MULTI_QUEUE: u16 = 0x100;
pub(super) const IFF_PERSIST: u16 = 0x800;
pub(super) const IFF_NO_PI: u16 = 0x1000;
const IFF_ONE_QUEUE: u16 = 0x2000;
pub(super) const IFF_VNET_HDR: u16 = 0x4000;
const IFF_TUN_EXCL: u16 = 0x8000;
const FEATURES: u16 = IFF_NO_PI | IFF_ONE_QUEUE | IFF_VNET_HDR | IFF_MULTI_QUEUE;

/// `struct tun_pi`, and its flag for a packet that was cut short.
const INFO_BYTES: usize = 4;
const TUN_PKT_STRIP: u8 = 1;
const ETHER_TYPES: [[u8; 2]; 2] = [[0x08, 0x00], [0x86, 0xdd]];

/// `struct virtio_net_hdr`.
const VIRTIO_BYTES: usize = 10;
const VIRTIO_NEEDS_CHECKSUM: u8 = 1;
/// All the `TUN_F_*` of Linux 6.2.
const OFFLOADS: u64 = 0x7f;

/// The channels of the files that are attached to each tunnel, by its index.
#[derive(Default)]
pub struct Readers(BTreeMap<u32, Vec<Channel>>);

struct TunnelFile {
    channel: Channel,
    /// Zero until it is attached.
    index: Cell<u32>,
    virtio_bytes: Cell<usize>,
}

pub fn open(kernel: &mut Kernel, flags: u32) -> FileId {
    let (channel, virtio_bytes) = (kernel.waits.channel(), VIRTIO_BYTES.into());
    kernel.files.open(Rc::new(TunnelFile { channel, index: 0.into(), virtio_bytes }), flags)
}

pub(super) fn wake_readers(kernel: &mut Kernel, indices: &BTreeSet<u32>) {
    for index in indices {
        for channel in kernel.sockets.tunnels.0.get(index).cloned().unwrap_or_default() {
            kernel.notify(channel, Events::READABLE);
        }
    }
}

/// Deletes an interface. The files that were attached to it fail from now on.
pub(super) fn delete(kernel: &mut Kernel, index: u32) {
    interfaces::reconfigure(kernel, |routing| routing.remove_interface(index));
    for channel in kernel.sockets.tunnels.0.remove(&index).unwrap_or_default() {
        kernel.notify(channel, Events::READABLE | Events::ERR);
    }
}

fn record(kernel: &mut Kernel, device: &str, is_sent: bool, packet: &[u8]) {
    let (length, headers) = (packet.len() as u32, Packet::new(packet).headers());
    kernel.record_event(Event::Tunnelled { device, is_sent, length, headers });
}

impl TunnelFile {
    fn tunnel<'a>(&self, kernel: &'a Kernel) -> Result<(&'a Interface, TunnelMode), Errno> {
        match interfaces::with_index(kernel, self.index.get()) {
            Some(tunnel @ &Interface { kind: InterfaceKind::Tunnel(mode), .. }) => {
                Ok((tunnel, mode))
            }
            _ => Err(Errno::EBADFD),
        }
    }

    /// The lengths of the two headers that come before each packet.
    fn prefix_bytes(&self, mode: TunnelMode) -> (usize, usize) {
        let info = if mode.flags & IFF_NO_PI == 0 { INFO_BYTES } else { 0 };
        (info, if mode.flags & IFF_VNET_HDR != 0 { self.virtio_bytes.get() } else { 0 })
    }

    fn change(&self, kernel: &mut Kernel, change: impl FnOnce(&mut Interface)) {
        interfaces::reconfigure(kernel, |routing| {
            routing.change_interface(self.index.get(), change)
        });
    }

    /// `TUNSETIFF`.
    fn attach(&self, kernel: &mut Kernel, asked: &IfReq) -> Result<()> {
        let flags = u16::from_ne_bytes([asked.value[0], asked.value[1]]);
        let name = text_of(&asked.name[..NAME_BYTES - 1]);
        let is_administrator = kernel.credentials().can(CAP_NET_ADMIN);
        let index = match interfaces::named(kernel, name) {
            _ if self.tunnel(kernel).is_ok() => return Err(Errno::EEXIST.into()),
            Some(_) if flags & IFF_TUN_EXCL != 0 => return Err(Errno::EBUSY.into()),
            Some(&Interface { index, kind: InterfaceKind::Tunnel(mode), .. })
                if flags & (IFF_TUN | IFF_MULTI_QUEUE)
                    == mode.flags & (IFF_TUN | IFF_MULTI_QUEUE) =>
            {
                let credentials = kernel.credentials();
                let is_owner = mode.owner.is_none_or(|uid| uid == credentials.uid.effective)
                    && mode.group.is_none_or(|gid| credentials.in_group(gid));
                (is_administrator || is_owner).then_some(()).ok_or(Errno::EPERM)?;
                if kernel.sockets.tunnels.0.contains_key(&index) && flags & IFF_MULTI_QUEUE == 0 {
                    return Err(Errno::EBUSY.into());
                }
                index
            }
            Some(_) => return Err(Errno::EINVAL.into()),
            None if !is_administrator => return Err(Errno::EPERM.into()),
            None if flags & IFF_TUN != 0 => {
                let name =
                    interfaces::free_name(kernel, if name.is_empty() { b"tun%d" } else { name })?;
                let mode =
                    TunnelMode { flags: IFF_TUN | flags & FEATURES, ..TunnelMode::default() };
                let kind = InterfaceKind::Tunnel(mode);
                interfaces::reconfigure(kernel, |routing| routing.add_interface(&name, kind))
            }
            None if flags & IFF_TAP != 0 => {
                return Err(Error::unsupported("ioctl:IFF_TAP", Errno::EINVAL));
            }
            None => return Err(Errno::EINVAL.into()),
        };
        self.index.set(index);
        kernel.sockets.tunnels.0.entry(index).or_default().push(self.channel);
        self.change(kernel, |tunnel| {
            tunnel.has_carrier = true;
            if let InterfaceKind::Tunnel(mode) = &mut tunnel.kind {
                mode.flags = mode.flags & !FEATURES | flags & FEATURES;
            }
        });
        kernel.notify(self.channel, Events::WRITABLE);
        Ok(())
    }

    /// The ioctls that need a tunnel.
    fn configure(&self, kernel: &mut Kernel, request: u32, argument: u64) -> Result<()> {
        let (tunnel, mut mode) = self.tunnel(kernel)?;
        let number = UserPtr::<i32>::new(argument);
        match request {
            TUNGETIFF => {
                let answer = IfReq::about(&tunnel.name, mode.flags.as_bytes());
                kernel.user.write(UserPtr::new(argument), &answer)?;
            }
            TUNSETPERSIST if argument != 0 => mode.flags |= IFF_PERSIST,
            TUNSETPERSIST => mode.flags &= !IFF_PERSIST,
            TUNSETOWNER | TUNSETGROUP if argument as u32 == u32::MAX => {
                return Err(Errno::EINVAL.into());
            }
            TUNSETOWNER => mode.owner = Some(argument as u32),
            TUNSETGROUP => mode.group = Some(argument as u32),
            TUNSETOFFLOAD if argument & !OFFLOADS != 0 => return Err(Errno::EINVAL.into()),
            // Linux ignores the last two.
            TUNSETOFFLOAD | TUNSETNOCSUM | TUNSETDEBUG => {}
            TUNGETSNDBUF => kernel.user.write(number, &i32::MAX)?,
            TUNGETVNETHDRSZ => kernel.user.write(number, &(self.virtio_bytes.get() as i32))?,
            TUNSETVNETHDRSZ => {
                let bytes = usize::try_from(kernel.user.read(number)?).ok();
                let bytes = bytes.filter(|bytes| (VIRTIO_BYTES..=u16::MAX.into()).contains(bytes));
                self.virtio_bytes.set(bytes.ok_or(Errno::EINVAL)?);
            }
            TUNSETCARRIER => {
                let has_carrier = kernel.user.read(number)? != 0;
                self.change(kernel, |tunnel| tunnel.has_carrier = has_carrier);
            }
            SIOCGIFHWADDR => {
                let hardware_type = interfaces::hardware_type(tunnel);
                let answer = IfReq::about(&tunnel.name, hardware_type.as_bytes());
                kernel.user.write(UserPtr::new(argument), &answer)?;
            }
            _ if request >> 8 & 0xff == u32::from(b'T') && request & 0xff >= 200 => {
                return Err(Error::unsupported(format!("ioctl:{request:#x}"), Errno::EINVAL));
            }
            _ => return Err(Errno::EINVAL.into()),
        }
        self.change(kernel, |tunnel| tunnel.kind = InterfaceKind::Tunnel(mode));
        Ok(())
    }
}

impl Object for TunnelFile {
    fn describe(&self, _: &Kernel) -> Vec<u8> {
        b"/dev/net/tun".into()
    }

    fn details(&self, kernel: &Kernel) -> String {
        format!("iff:\t{}\n", self.tunnel(kernel).map_or("", |(tunnel, _)| &tunnel.name))
    }

    fn mode_and_inode(&self) -> (u32, u64) {
        (S_IFCHR | 0o666, 1)
    }

    fn read(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let (tunnel, mode) = self.tunnel(kernel)?;
        let (name, room) = (tunnel.name.clone(), transfer.buffer.remaining());
        if room == 0 {
            return Ok(0);
        }
        let Some(packet) = kernel.network.stack.read_tunnel(self.index.get()) else {
            return Err(transfer.wait(kernel, self.channel, Events::IN));
        };
        record(kernel, &name, true, &packet);
        let (info_bytes, virtio_bytes) = self.prefix_bytes(mode);
        let mut frame = vec![0; info_bytes + virtio_bytes];
        if room < frame.len() {
            return Err(Errno::EINVAL.into());
        }
        if info_bytes > 0 {
            frame[0] = if room < frame.len() + packet.len() { TUN_PKT_STRIP } else { 0 };
            frame[2..INFO_BYTES].copy_from_slice(&ETHER_TYPES[usize::from(packet[0] >> 4 == 6)]);
        }
        frame.extend(packet);
        frame.truncate(room);
        transfer.buffer.put(&kernel.user, &frame)?;
        Ok(frame.len() as u64)
    }

    fn write(&self, kernel: &mut Kernel, _: FileId, transfer: &mut Transfer) -> SyscallResult {
        let (tunnel, mode) = self.tunnel(kernel)?;
        let (name, is_up, length) =
            (tunnel.name.clone(), tunnel.is_up, transfer.buffer.remaining());
        let (info_bytes, virtio_bytes) = self.prefix_bytes(mode);
        // No IP header can tell of more.
        let mut frame = vec![0; length.min(info_bytes + virtio_bytes + (1 << 16) + 40)];
        transfer.buffer.take(&kernel.user, &mut frame)?;
        let (info, rest) = frame.split_at_mut_checked(info_bytes).ok_or(Errno::EINVAL)?;
        let (virtio, packet) = rest.split_at_mut_checked(virtio_bytes).ok_or(Errno::EINVAL)?;
        let version =
            packet.first().and_then(|first| [4, 6].iter().position(|&it| it == first >> 4));
        if version.is_none() && info.is_empty() {
            return Err(Errno::EINVAL.into());
        }
        let segments = match *virtio {
            [_, 1..=u8::MAX, _, _, low, high, ..] => {
                let size = u16::from_le_bytes([low, high]).into();
                Some(wire::segments(packet, size).ok_or(Errno::EINVAL)?)
            }
            [flags, ..] if flags & VIRTIO_NEEDS_CHECKSUM != 0 => {
                wire::fill_checksums(packet);
                None
            }
            _ => None,
        };
        if !is_up {
            return Err(Errno::EIO.into());
        }
        if version.is_some_and(|version| info.is_empty() || info[2..] == ETHER_TYPES[version]) {
            let whole = segments.is_none().then_some(&*packet);
            for packet in segments.iter().flatten().map(Vec::as_slice).chain(whole) {
                record(kernel, &name, false, packet);
                kernel.network.stack.write_tunnel(kernel.now, self.index.get(), packet);
            }
        }
        Ok(length as u64)
    }

    fn ioctl(&self, kernel: &mut Kernel, _: FileId, request: u32, argument: u64) -> SyscallResult {
        match request {
            TUNGETFEATURES => {
                kernel
                    .user
                    .write(UserPtr::new(argument), &u32::from(IFF_TUN | IFF_TAP | FEATURES))?;
            }
            TUNSETIFF => {
                let mut asked: IfReq = kernel.user.read(UserPtr::new(argument))?;
                self.attach(kernel, &asked)?;
                asked.name = IfReq::about(&self.tunnel(kernel)?.0.name, &[]).name;
                kernel.user.write(UserPtr::new(argument), &asked)?;
            }
            _ => self.configure(kernel, request, argument)?,
        }
        Ok(0)
    }

    fn channel(&self) -> Option<Channel> {
        Some(self.channel)
    }

    fn can_signal_owner(&self) -> bool {
        true
    }

    fn readiness(&self, kernel: &mut Kernel, _: FileId) -> Events {
        let Ok((tunnel, _)) = self.tunnel(kernel) else { return Events::ERR };
        let mut events = Events::empty();
        events.set(Events::READABLE, kernel.network.stack.has_tunnel_packet(tunnel.index));
        events.set(Events::WRITABLE, tunnel.is_up);
        events
    }

    fn release(&self, kernel: &mut Kernel, _: FileId) {
        let Ok((&Interface { index, .. }, mode)) = self.tunnel(kernel) else { return };
        let readers = kernel.sockets.tunnels.0.entry(index).or_default();
        readers.retain(|&channel| channel != self.channel);
        if readers.is_empty() {
            kernel.sockets.tunnels.0.remove(&index);
            while kernel.network.stack.read_tunnel(index).is_some() {}
            match mode.flags & IFF_PERSIST {
                0 => delete(kernel, index),
                _ => self.change(kernel, |tunnel| tunnel.has_carrier = false),
            }
        }
    }
}
