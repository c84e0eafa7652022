//! TCP, segment by segment.

mod closing;
mod opening;
mod receiving;
mod sending;
