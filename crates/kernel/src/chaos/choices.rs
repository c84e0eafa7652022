//! The fault `skew_choices`, under which a workload favours a few of its operations (Groce et al., "Swarm Testing").
//!
//! The SDKs choose among N things by the remainder of a random number. So only the remainder by [`MODULUS`] is
//! skewed. The other 44 bits stay random, and numbers that a program uses as ids still differ.

use tidelock_protocol::random::Random;

use crate::prelude::*;

/// Every number up to 16 divides it.
const MODULUS: u64 = 720_720;
const MAX_FAVOURITES: u64 = 3;

/// Returns what the SDK gets in place of the random number `fair`.
pub fn skew_choice(kernel: &mut Kernel, fair: u64) -> u64 {
    let Some(draw) = super::meet_skew(kernel) else { return fair };
    let habit = &mut Random::new(draw.into(), "", "skew of choices");
    let (fair_one_in, favourites) = (2 << habit.below(3), 1 + habit.below(MAX_FAVOURITES));
    // Some choices stay fair, so a program that draws until it gets another thing comes to an end.
    let luck = &mut Random::new(fair, "", "skew of choices");
    if luck.below(fair_one_in) == 0 {
        return fair;
    }
    let favourite = (0..=luck.below(favourites)).fold(0, |_, _| habit.below(MODULUS));
    luck.below(u64::MAX / MODULUS) * MODULUS + favourite
}
