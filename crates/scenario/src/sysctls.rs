//! A host's `sysctls`. Only its kernel knows which settings there are, and stops the run at any other.

use std::collections::BTreeMap;

use crate::document::{Document, Host};
use crate::error::Result;

/// Returns each setting's path below `/proc/sys`, and its value. The host's own value wins.
pub fn of(document: &Document, host: &Host) -> Result<Vec<(String, String)>> {
    let mut all = BTreeMap::new();
    let layers = document.layers(host).filter_map(|given| given.sysctls);
    for (name, value) in layers.flat_map(|layer| &layer.0) {
        let is_in_word = |byte: u8| byte.is_ascii_alphanumeric() || b"_-".contains(&byte);
        let words = Vec::from_iter(name.split(['.', '/']));
        if words.len() < 2
            || words.iter().any(|word| word.is_empty() || !word.bytes().all(is_in_word))
        {
            let help = "write its name and its value, as in `net.core.rmem_max: 4194304`";
            return Err(
                name.mistake(format!("`{}` can't be the name of a sysctl", name.value), help)
            );
        }
        all.entry(words.join("/")).or_insert_with(|| value.clone());
    }
    Ok(Vec::from_iter(all))
}
