//! TCP, segment by segment.

mod closing;
mod giving_up;
mod opening;
mod receiving;
mod sending;
