//! Gives orders as `/dev/tidelock/order` does, each on a channel of its own so that they overlap.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use crate::fail;
use crate::linux::{File, O_RDWR};

const CHANNEL: &str = "/dev/tidelock/channel";
const TAKE_WORDS: u32 = u32::from_be_bytes(*b"TLOR");
/// The status of an order that was refused, or has failed.
pub const FAILED: u8 = 125;

pub struct Order(pub File);

pub struct Reply {
    pub stdout: String,
    pub stderr: String,
    pub status: u8,
}

impl Order {
    pub fn give(words: &[&str]) -> Self {
        let given = File::open(CHANNEL, O_RDWR)
            .and_then(|channel| channel.take_words(TAKE_WORDS, words).map(|_| Self(channel)));
        given.unwrap_or_else(|errno| fail(&format!("can't give an order (errno {errno})")))
    }

    /// `container` is `HOST/PLACE`, and `rest` follows it.
    pub fn give_to(kind: &str, container: &str, rest: &[&str]) -> Self {
        let (host, place) = container.split_once('/').unwrap_or((container, "0"));
        Self::give(&[&[kind, host, &format!("process={place}")], rest].concat())
    }

    /// Waits until the order is over.
    pub fn reply(self) -> Reply {
        let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
        loop {
            match self.0.read().as_deref() {
                Ok([1, bytes @ ..]) => stdout.extend_from_slice(bytes),
                Ok([2, bytes @ ..]) => stderr.extend_from_slice(bytes),
                Ok(&[0, status]) => {
                    let text = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).into();
                    return Reply { stdout: text(stdout), stderr: text(stderr), status };
                }
                _ => fail("can't read the reply to an order"),
            }
        }
    }
}
