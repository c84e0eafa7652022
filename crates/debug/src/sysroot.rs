//! A folder in which gdb finds the programs and libraries of the process that it is on.
//!
//! One path may stand for many files in the course of a run. So whenever gdb is told a file's name, the very
//! file that the process has mapped is put under that name. The replayed host supplies it, so a bundle or an
//! image needs nothing of this machine. The folder holds no symbolic link, so nothing is written through one.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io};

use linux_raw_sys::auxvec::AT_BASE;
use tidelock_inputs::{Fact, Hash, Name};
use tidelock_protocol::debug::FileOf;
use tidelock_protocol::lower::split_image;
use tidelock_protocol::world::{FileSource, HostPlan, SCENARIO_FOLDER};
use tidelock_runner::Original;
use tidelock_untrusted::Escaped;

use crate::session::Session;
use crate::supplement::Records;
use crate::{Error, Result, libraries, names, separate};

/// Where the root is in gdb's `folder`.
pub fn within(folder: &Path) -> PathBuf {
    folder.join("root")
}

/// Makes the root, with the ELF files among the run's inputs. gdb looks for some that no process maps, such as
/// a split program's debug file, or a supplement.
pub fn fill(folder: &Path, original: &Original, host: &HostPlan) -> Result<()> {
    let cannot = |cause| Error::System { what: "copy the programs for gdb", cause };
    let root = within(folder);
    fs::create_dir(&root).map_err(cannot)?;
    for (_, input, fact) in original.recipe.inputs.iter() {
        let seen_at = paths_on(host, input);
        let (Fact::Blake3(hash), false) = (fact, seen_at.is_empty()) else { continue };
        let mut bytes = original.source.read(input, *hash).map_err(tidelock_runner::Error::from)?;
        if !bytes.starts_with(names::ELF_MAGIC) {
            continue;
        }
        names::clean(&mut bytes, Escaped::field(input), Some(&Records::within(folder)));
        let copy = folder.join(name_of_copy(input.as_bytes()));
        fs::write(&copy, bytes).map_err(cannot)?;
        for path in seen_at {
            let path = Name::from(&*names::on_one_line(path.as_bytes()));
            make_way(&root, path.as_path())
                .and_then(|place| fs::hard_link(&copy, place))
                .map_err(cannot)?;
        }
    }
    Ok(())
}

fn name_of_copy(input: &[u8]) -> String {
    format!("input-{}", Hash::of(input))
}

/// Where `host` finds what lies at `lower` in the lower layer.
fn paths_on(host: &HostPlan, lower: &Name) -> Vec<Name> {
    let (image, path) = split_image(lower.as_bytes());
    let is_scenarios =
        [SCENARIO_FOLDER, "/outside"].iter().any(|top| lower.as_path().starts_with(top));
    let direct = (image == host.image.as_bytes() || is_scenarios).then(|| Name::from(path));
    let bound = host.files.iter().filter_map(|file| {
        let FileSource::Bind(source) = &file.source else { return None };
        let rest = lower.as_path().strip_prefix(source).ok()?;
        Some(Name::from(&*PathBuf::from_iter(Path::new(&file.path).iter().chain(rest))))
    });
    direct.into_iter().chain(bound).collect()
}

/// Whether gdb looks for a file of this name below the root.
pub fn can_hold(name: &[u8]) -> bool {
    name.starts_with(b"/") && name.split(|&byte| byte == b'/').all(|part| part != b"..")
}

/// Provides the program and its dynamic linker. Returns the program's name for gdb.
pub fn provide_program(session: &Session) -> Vec<u8> {
    let name = names::on_one_line(session.process.executable.as_deref().unwrap_or_default());
    provide(session, FileOf::Program, &name);
    if let Some(linker) = libraries::linker_name(session)
        && let Some(base) = libraries::auxiliary(session, AT_BASE)
    {
        provide(session, FileOf::Address(base), &names::on_one_line(&linker));
    }
    name
}

/// Has gdb find `file` under `name`, or else nothing.
pub fn provide(session: &Session, file: FileOf, name: &[u8]) {
    let (Some(folder), name) = (separate::folder(), Path::new(OsStr::from_bytes(name))) else {
        return;
    };
    let provided = make_way(&within(&folder), name)
        .and_then(|place| fs::hard_link(clean_copy(session, file, name, &folder)?, place));
    if let Err(why) = provided {
        eprintln!("note: gdb gets no symbols of {}: {why}", Escaped::field(name.display()));
    }
}

/// Returns the path of a copy of `file` in gdb's `folder`. Each is made once.
fn clean_copy(session: &Session, file: FileOf, name: &Path, folder: &Path) -> io::Result<PathBuf> {
    let unmapped = || io::Error::other("the process has no such file");
    let read = || session.read_file(file).ok_or_else(unmapped);
    let copy = folder.join(match session.file(file).ok_or_else(unmapped)?.input {
        Some(input) => name_of_copy(&input),
        None => format!("written-{}", Hash::of(&read()?)),
    });
    if !copy.exists() {
        let (mut bytes, draft) = (read()?, copy.with_extension("draft"));
        if !bytes.starts_with(names::ELF_MAGIC) {
            return Err(io::Error::other("it is no ELF file"));
        }
        names::clean(&mut bytes, Escaped::field(name.display()), Some(&Records::within(folder)));
        fs::write(&draft, bytes)?;
        fs::rename(draft, &copy)?;
    }
    Ok(copy)
}

/// Returns the place of `name` below `root`, with its folders made and nothing in it.
fn make_way(root: &Path, name: &Path) -> io::Result<PathBuf> {
    let mut place = root.to_owned();
    name.file_name().ok_or(io::ErrorKind::InvalidFilename)?;
    for part in name.components().filter(|part| matches!(part, Component::Normal(_))) {
        fs::create_dir_all(&place)?;
        place.push(part);
        if place.is_file() {
            fs::remove_file(&place)?;
        }
    }
    if place.is_dir() {
        fs::remove_dir_all(&place)?;
    }
    Ok(place)
}
