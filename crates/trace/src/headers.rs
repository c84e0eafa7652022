//! What a reader wants to know of a packet's stored headers.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use etherparse::{IpNumber, Ipv4HeaderSlice, Ipv6HeaderSlice, TcpHeaderSlice, UdpHeaderSlice};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Headers {
    /// The ports are 0 if the protocol has none.
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub transport: Transport,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Tcp(Tcp),
    Udp,
    Icmp,
    Fragment,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tcp {
    pub syn: bool,
    pub fin: bool,
    pub reset: bool,
    pub push: bool,
    pub sequence: u32,
    pub acknowledgment: Option<u32>,
    /// As on the wire, not scaled.
    pub window: u16,
}

impl Headers {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (source, destination, protocol, length): (IpAddr, IpAddr, _, _) =
            if let Ok(ip) = Ipv4HeaderSlice::from_slice(bytes) {
                let is_later_fragment = ip.fragments_offset().value() != 0;
                let protocol = (!is_later_fragment).then(|| ip.protocol());
                (ip.source_addr().into(), ip.destination_addr().into(), protocol, ip.slice().len())
            } else {
                let ip = Ipv6HeaderSlice::from_slice(bytes).ok()?;
                let protocol = Some(ip.next_header());
                (ip.source_addr().into(), ip.destination_addr().into(), protocol, ip.slice().len())
            };
        let (transport, ports) = match protocol {
            Some(IpNumber::TCP) => {
                let tcp = TcpHeaderSlice::from_slice(&bytes[length..]).ok()?;
                (Transport::Tcp(Tcp::of(&tcp)), (tcp.source_port(), tcp.destination_port()))
            }
            Some(IpNumber::UDP) => {
                let udp = UdpHeaderSlice::from_slice(&bytes[length..]).ok()?;
                (Transport::Udp, (udp.source_port(), udp.destination_port()))
            }
            Some(IpNumber::ICMP | IpNumber::IPV6_ICMP) => (Transport::Icmp, (0, 0)),
            Some(IpNumber::IPV6_FRAGMENTATION_HEADER) | None => (Transport::Fragment, (0, 0)),
            Some(_) => (Transport::Other, (0, 0)),
        };
        let (source, destination) = ((source, ports.0).into(), (destination, ports.1).into());
        Some(Self { source, destination, transport })
    }
}

impl Transport {
    pub const fn name(self) -> &'static str {
        match self {
            Self::Tcp(_) => "tcp",
            Self::Udp => "udp",
            Self::Icmp => "icmp",
            Self::Fragment => "fragment",
            Self::Other => "ip",
        }
    }
}

impl Tcp {
    fn of(header: &TcpHeaderSlice<'_>) -> Self {
        Self {
            syn: header.syn(),
            fin: header.fin(),
            reset: header.rst(),
            push: header.psh(),
            sequence: header.sequence_number(),
            acknowledgment: header.ack().then(|| header.acknowledgment_number()),
            window: header.window_size(),
        }
    }

    /// As tcpdump writes them.
    pub fn flags(&self) -> String {
        let set = [self.syn, self.fin, self.reset, self.push, self.acknowledgment.is_some()];
        "SFRP.".chars().zip(set).filter_map(|(letter, is_set)| is_set.then_some(letter)).collect()
    }
}

impl fmt::Display for Transport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())?;
        let Self::Tcp(tcp) = self else { return Ok(()) };
        write!(f, " [{}] seq {}", tcp.flags(), tcp.sequence)?;
        if let Some(acknowledgment) = tcp.acknowledgment {
            write!(f, " ack {acknowledgment}")?;
        }
        write!(f, " win {}", tcp.window)
    }
}
