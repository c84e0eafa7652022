//! Mappings.

/// Cloned by `fork`; the default is an address space with nothing in it.
#[derive(Clone, Default)]
pub struct AddressSpace {}
