//! A small, forgetful set, for telling whether a thread is repeating itself.

/// A few hashes, each in the place that its other bits choose.
#[derive(Default)]
pub struct Recent([u16; 32]);

impl Recent {
    /// Returns whether it is new.
    pub fn insert(&mut self, value: u64) -> bool {
        let hash = value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 43;
        // Two places, so that two calls of one loop don't keep pushing each other out.
        let (place, hash) = ((hash >> 16) as usize, hash as u16);
        let is_new = self.0[place] != hash && self.0[place ^ 1] != hash;
        if is_new {
            self.0[place ^ 1] = core::mem::replace(&mut self.0[place], hash);
        }
        is_new
    }
}
