//! Memory policies, on a machine with one node. A policy is checked and remembered, and every
//! page is on node 0 whatever it says.

use linux_raw_sys::mempolicy::{self, MPOL_F_ADDR, MPOL_F_MEMS_ALLOWED, MPOL_F_NODE};

use crate::prelude::*;

syscalls![set_mempolicy, get_mempolicy, mbind, migrate_pages];

const MPOL_DEFAULT: u16 = mempolicy::MPOL_DEFAULT as u16;
const MPOL_PREFERRED: u16 = mempolicy::MPOL_PREFERRED as u16;
const MPOL_LOCAL: u16 = mempolicy::MPOL_LOCAL as u16;
const MPOL_PREFERRED_MANY: u16 = mempolicy::MPOL_PREFERRED_MANY as u16;
/// Static nodes, relative nodes and balancing.
const MODE_FLAGS: u16 = 0b111 << 13;
/// Strict, move and move all.
const BIND_FLAGS: u32 = 0b111;

const MAX_NODE_BITS: usize = 4096 * 8;

/// Linux ignores the last of the `bits` that it is told of.
fn read_nodes(kernel: &Kernel, nodes: UserPtr<u64>, bits: usize) -> Result<Vec<u64>> {
    let bits = if nodes.is_null() { 0 } else { bits.saturating_sub(1) };
    if bits > MAX_NODE_BITS {
        return Err(Errno::EINVAL.into());
    }
    let mut words = kernel.user.read_array(nodes, bits.div_ceil(64))?;
    if let Some(partial) = words.get_mut(bits / 64) {
        *partial &= (1 << (bits % 64)) - 1;
    }
    Ok(words)
}

fn read_policy(kernel: &Kernel, policy: i32, nodes: UserPtr<u64>, bits: usize) -> Result<u16> {
    let policy = u16::try_from(policy).map_err(|_| Errno::EINVAL)?;
    let words = read_nodes(kernel, nodes, bits)?;
    let is_empty = words.iter().all(|&word| word == 0);
    match policy & !MODE_FLAGS {
        MPOL_DEFAULT | MPOL_LOCAL if is_empty => Ok(policy),
        MPOL_PREFERRED if is_empty => Ok(MPOL_LOCAL),
        MPOL_DEFAULT | MPOL_LOCAL => Err(Errno::EINVAL.into()),
        ..=MPOL_PREFERRED_MANY if !is_empty && words[0] & 1 != 0 => Ok(policy),
        _ => Err(Errno::EINVAL.into()),
    }
}

fn set_mempolicy(
    kernel: &mut Kernel,
    policy: i32,
    nodes: UserPtr<u64>,
    bits: usize,
) -> SyscallResult {
    kernel.spaces.memory_here().policy = read_policy(kernel, policy, nodes, bits)?;
    Ok(0)
}

fn get_mempolicy(
    kernel: &mut Kernel,
    answer: UserPtr<u32>,
    nodes: UserPtr<u64>,
    bits: usize,
    address: u64,
    flags: u32,
) -> SyscallResult {
    const NODE_AT_ADDRESS: u32 = MPOL_F_NODE | MPOL_F_ADDR;
    if !nodes.is_null() && !(1..=MAX_NODE_BITS).contains(&bits) {
        return Err(Errno::EINVAL.into());
    }
    let space = kernel.spaces.memory_here();
    let policy = match flags {
        0 | MPOL_F_NODE if address == 0 => space.policy,
        MPOL_F_ADDR | NODE_AT_ADDRESS => space.at(address).ok_or(Errno::EFAULT)?.1.policy,
        MPOL_F_MEMS_ALLOWED => MPOL_DEFAULT,
        _ => return Err(Errno::EINVAL.into()),
    };
    kernel
        .user
        .write_optional(answer, &if flags & MPOL_F_NODE != 0 { 0 } else { policy.into() })?;
    if !nodes.is_null() {
        let mut words = vec![0_u64; (bits - 1).div_ceil(64)];
        if let Some(first) = words.first_mut() {
            *first = (flags == MPOL_F_MEMS_ALLOWED
                || !matches!(policy & !MODE_FLAGS, MPOL_DEFAULT | MPOL_LOCAL))
            .into();
        }
        kernel.user.write_bytes(nodes.address(), words.as_bytes())?;
    }
    Ok(0)
}

fn mbind(
    kernel: &mut Kernel,
    address: u64,
    length: usize,
    policy: i32,
    nodes: UserPtr<u64>,
    bits: usize,
    flags: u32,
) -> SyscallResult {
    let policy = read_policy(kernel, policy, nodes, bits)?;
    let pages = super::memory::pages(address, length)?;
    super::allow_only(flags, BIND_FLAGS)?;
    if flags & mempolicy::MPOL_MF_MOVE_ALL != 0 {
        kernel.credentials().require(linux_raw_sys::general::CAP_SYS_NICE)?;
    }
    let space = kernel.spaces.memory_here();
    space.require_mapped(pages.clone()).map_err(|_| Errno::EFAULT)?;
    for (part, mut mapping) in space.pieces(pages) {
        mapping.policy = policy;
        space.set(part, mapping);
    }
    Ok(0)
}

fn migrate_pages(
    kernel: &mut Kernel,
    _pid: i32,
    bits: usize,
    from: UserPtr<u64>,
    to: UserPtr<u64>,
) -> SyscallResult {
    read_nodes(kernel, from, bits)?;
    let has_our_node = read_nodes(kernel, to, bits)?.first().is_some_and(|word| word & 1 != 0);
    if has_our_node { Ok(0) } else { Err(Errno::EINVAL.into()) }
}
