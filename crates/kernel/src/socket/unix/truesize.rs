//! What Linux 6.1 charges a sender's buffer for a message: the `truesize` of its `sk_buff`.

use linux_raw_sys::net::SOCK_STREAM;

const PAGE_BYTES: usize = tidelock_protocol::layout::PAGE_BYTES as usize;
/// The sizes of `sk_buff`, and of the `skb_shared_info` that follows a message's head.
const SK_BUFF_BYTES: usize = 256;
const SHARED_INFO_BYTES: usize = 320;
const MAX_SKB_FRAGS: usize = 17;

/// Returns the charge for `length` bytes on a socket of this `kind`. Their head takes a power of two, and
/// what is too long for that goes into whole pages.
pub fn of(kind: u32, length: usize) -> usize {
    let head_pages = if kind == SOCK_STREAM { 1 } else { 4 };
    let excess = (length + SHARED_INFO_BYTES).saturating_sub(head_pages * PAGE_BYTES);
    let paged = excess.div_ceil(PAGE_BYTES).min(MAX_SKB_FRAGS) * PAGE_BYTES;
    SK_BUFF_BYTES + (length.saturating_sub(paged) + SHARED_INFO_BYTES).next_power_of_two() + paged
}
