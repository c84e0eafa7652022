//! A run, a bundle or a store as files in memory, one of which is changed as a forger would change
//! it: below its compression, and with every checksum and size that names it made to agree. No
//! layout is known here, only the ways in which Tidelock seals things.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde_json::Value;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const MANIFEST_SEAL: &str = ",\n  \"checksum\": \"";
const HEX_DIGITS: usize = 64;
/// Larger files are programs and libraries, which name nothing.
pub const MAX_DOCUMENT_BYTES: usize = 100_000;

#[derive(Clone, Default)]
pub struct Members(pub BTreeMap<String, Vec<u8>>);

pub type Edit<'a> = dyn FnMut(Vec<u8>) -> Vec<u8> + 'a;

impl Members {
    pub fn of_folder(folder: &Path) -> Self {
        let files = walkdir::WalkDir::new(folder).into_iter().flatten();
        let members = files.filter(|entry| entry.file_type().is_file()).map(|entry| {
            let name = entry.path().strip_prefix(folder).expect("it is below");
            (name.to_string_lossy().into(), fs::read(entry.path()).expect("a file"))
        });
        Self(members.collect())
    }

    pub fn write_folder(&self, folder: &Path) {
        for (name, bytes) in &self.0 {
            let path = folder.join(name);
            fs::create_dir_all(path.parent().expect("it is below")).expect("a folder");
            fs::write(path, bytes).expect("a file");
        }
    }

    pub fn to_tar(&self) -> Vec<u8> {
        let mut tar = tar::Builder::new(Vec::new());
        for (name, bytes) in &self.0 {
            let mut header = tar::Header::new_gnu();
            header.set_size(bytes.len() as u64);
            tar.append_data(&mut header, name, &**bytes).expect("it is in memory");
        }
        tar.into_inner().expect("it is in memory")
    }

    /// Applies `edit` to each document in the member called `name`.
    pub fn edit(&mut self, name: &str, edit: &mut Edit) {
        if let Some(old) = self.0.get(name) {
            self.replace(name, inside(old.clone(), edit));
        }
    }

    /// Gives a member other bytes, and has its name and all other members agree.
    pub fn replace(&mut self, name: &str, new: Vec<u8>) {
        let Some(old) = self.0.remove(name) else { return };
        let mut changes = Changes::default();
        changes.add(&old, &new);
        if let (Some(old), Some(new)) = (unpacked(&old), unpacked(&new)) {
            changes.add(&old, &new);
        }
        for (old, new) in frames(&old).into_iter().zip(frames(&new)).filter(|(a, b)| a != b) {
            changes.sizes.push((frame_sizes(old), frame_sizes(new)));
        }
        self.0.insert(name.into(), new);
        if changes.hashes.is_empty() {
            return;
        }
        let rename = |name: &str| String::from_utf8_lossy(&changes.apply(name.into())).into();
        self.0 = std::mem::take(&mut self.0).into_iter().map(|it| (rename(&it.0), it.1)).collect();
        let others = self.0.keys().filter(|other| **other != rename(name));
        for other in others.cloned().collect::<Vec<_>>() {
            if self.0.get(&other).is_some_and(|bytes| bytes.len() < MAX_DOCUMENT_BYTES) {
                self.edit(&other, &mut |bytes| changes.apply(bytes));
            }
        }
    }
}

#[derive(Default)]
struct Changes {
    /// The old hash, the new one, and the new size.
    hashes: Vec<(String, String, usize)>,
    /// A frame's two sizes as the index of a trace has them.
    sizes: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Changes {
    fn add(&mut self, old: &[u8], new: &[u8]) {
        // Many files are empty, and only this one has changed.
        if old != new && !old.is_empty() {
            self.hashes.push((hex(old), hex(new), new.len()));
        }
    }

    fn apply(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        for (old, new) in &self.sizes {
            overwrite(&mut bytes, old, new);
        }
        for (old, new, size) in &self.hashes {
            if overwrite(&mut bytes, old.as_bytes(), new.as_bytes())
                && let Ok(mut document) = serde_json::from_slice(&bytes)
            {
                resize(&mut document, new, *size);
                bytes = format!("{document:#}").into();
            }
        }
        bytes
    }
}

/// Corrects `bytes` in each object that names `hash`.
fn resize(value: &mut Value, hash: &str, size: usize) {
    match value {
        Value::Object(fields) => {
            if fields.contains_key("bytes") && fields.values().any(|field| field == hash) {
                fields["bytes"] = size.into();
            }
            fields.values_mut().for_each(|field| resize(field, hash, size));
        }
        Value::Array(items) => items.iter_mut().for_each(|item| resize(item, hash, size)),
        _ => {}
    }
}

/// Takes off each wrapping that `bytes` has, edits what is within, and puts the wrappings back.
fn inside(bytes: Vec<u8>, edit: &mut Edit) -> Vec<u8> {
    let frames = frames(&bytes);
    if !frames.is_empty() {
        let edit_frame = |frame: &[u8]| match unpacked(frame)
            .map(|it| (it.clone(), inside(it, edit)))
        {
            Some((old, new)) if old != new => zstd::encode_all(&*new, 1).expect("it is in memory"),
            _ => frame.to_vec(),
        };
        return frames.into_iter().flat_map(edit_frame).collect();
    }
    // A packed run begins with the length of its manifest, whose highest bit says how holes are stored.
    if let Some((length, rest)) = bytes.split_first_chunk()
        && let flag = u64::from_le_bytes(*length) ^ rest.len() as u64
        && flag << 1 == 0
    {
        let rest = inside(rest.to_vec(), edit);
        return [&(rest.len() as u64 | flag).to_le_bytes(), &*rest].concat();
    }
    let text = String::from_utf8_lossy(&bytes);
    if let Some((body, _)) = text.rsplit_once(MANIFEST_SEAL) {
        let mut body = edit(format!("{body}\n}}").into());
        body.truncate(body.len().saturating_sub("\n}".len()));
        return [&*body, format!("{MANIFEST_SEAL}{}\"\n}}\n", hex(&body)).as_bytes()].concat();
    }
    let checksum_line = |body: &[u8]| format!("\n\"{}\"\n", hex(body));
    let (body, end) = bytes.split_at(bytes.len().saturating_sub(HEX_DIGITS + 4));
    if end == checksum_line(body).as_bytes() {
        let body = edit(body.to_vec());
        return [&*body, checksum_line(&body).as_bytes()].concat();
    }
    edit(bytes)
}

/// Empty unless `bytes` are whole Zstandard frames.
fn frames(mut bytes: &[u8]) -> Vec<&[u8]> {
    let mut frames = Vec::new();
    while bytes.starts_with(&ZSTD_MAGIC)
        && let Ok(length) = zstd::zstd_safe::find_frame_compressed_size(bytes)
    {
        frames.extend(bytes.split_off(..length));
    }
    if bytes.is_empty() { frames } else { Vec::new() }
}

/// `None` for a bomb too.
fn unpacked(bytes: &[u8]) -> Option<Vec<u8>> {
    zstd::bulk::decompress(bytes, 4 << 20).ok().filter(|_| bytes.starts_with(&ZSTD_MAGIC))
}

fn frame_sizes(frame: &[u8]) -> Vec<u8> {
    let declared = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    let unpacked_bytes =
        declared.unwrap_or_else(|| unpacked(frame).unwrap_or_default().len() as u64);
    [frame.len() as u32, unpacked_bytes as u32].map(u32::to_le_bytes).concat()
}

/// Returns whether there was any `old`, which is as long as `new`.
fn overwrite(bytes: &mut [u8], old: &[u8], new: &[u8]) -> bool {
    let places = bytes.windows(old.len()).enumerate().filter(|(_, window)| *window == old);
    let places: Vec<_> = places.map(|(place, _)| place).collect();
    places.iter().for_each(|&place| bytes[place..][..new.len()].copy_from_slice(new));
    !places.is_empty()
}

fn hex(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}
