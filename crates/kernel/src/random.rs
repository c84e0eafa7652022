//! A host's random streams. Each has a purpose, so that drawing from one never moves another.

use tidelock_protocol::HostId;
use tidelock_protocol::random::Random;
use tidelock_protocol::world::World;

use crate::prelude::*;

/// Which of a host's boots a kernel is. The first is 0.
#[derive(Clone, Copy)]
pub struct BootNumber(pub u32);

impl BootNumber {
    /// A random stream that no other boot shares.
    pub fn stream(self, world: &World<'_>, host: HostId, purpose: &str) -> Random {
        let purpose = match self.0 {
            0 => purpose.into(),
            number => format!("{purpose} after reboot {number}"),
        };
        Random::new(world.seed(), world.name(host), &purpose)
    }
}

/// The source of the random bytes that programs get.
pub struct Entropy {
    stream: Random,
    /// How many of the plan's reseeds the stream has followed.
    reseeds_followed: usize,
}

impl Entropy {
    pub fn new(stream: Random) -> Self {
        Self { stream, reseeds_followed: 0 }
    }

    /// Goes on with `stream`, until the plan's next reseed.
    pub fn switch_to(&mut self, stream: Random) {
        self.stream = stream;
    }
}

impl Kernel {
    /// The stream for `getrandom`, `/dev/urandom` and the like. A reseed takes effect at the next draw,
    /// so nothing wakes for it, and it changes nothing on a host that draws no more.
    pub(crate) fn entropy(&mut self) -> &mut Random {
        let passed = self.plan.reseeds.partition_point(|reseed| reseed.at <= self.now);
        if passed > self.entropy.reseeds_followed {
            let (key, boot) = (self.plan.reseeds[passed - 1].key, self.boot.0);
            let stream = Random::new(key, &self.plan.name, &format!("entropy in boot {boot}"));
            self.entropy = Entropy { stream, reseeds_followed: passed };
        }
        &mut self.entropy.stream
    }

    /// A random stream for this boot alone.
    pub(crate) fn stream(&self, purpose: &str) -> Random {
        self.boot.stream(&self.world, self.host, purpose)
    }
}
