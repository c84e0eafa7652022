//! Why an operation on a socket failed.

/// Each is numbered as Linux's errno, so `error as u16` is what a guest sees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum Error {
    NoEntry = 2,
    /// What a table of routes says of one that it lacks: `ESRCH`.
    NoRoute = 3,
    WouldBlock = 11,
    AccessDenied = 13,
    Fault = 14,
    Exists = 17,
    NoDevice = 19,
    Invalid = 22,
    BrokenPipe = 32,
    DestinationRequired = 89,
    MessageTooLong = 90,
    ProtocolUnavailable = 92,
    NotSupported = 95,
    FamilyNotSupported = 97,
    AddressInUse = 98,
    AddressNotAvailable = 99,
    NetworkDown = 100,
    NetworkUnreachable = 101,
    ConnectionAborted = 103,
    ConnectionReset = 104,
    NoBufferSpace = 105,
    AlreadyConnected = 106,
    NotConnected = 107,
    TimedOut = 110,
    ConnectionRefused = 111,
    HostUnreachable = 113,
    /// A handshake is still under way.
    Already = 114,
    /// A handshake has begun.
    InProgress = 115,
    /// No errno: Linux would send the packet between `lo` and another interface's address, and we can't.
    OtherInterface = u16::MAX,
}
