//! The times of installed Python modules: this machine's, and those of virtual environments and the like.
//!
//! Python uses a module's compiled copy only if the source has the time that the copy records. So
//! a source shows that time if the copy was compiled from it. That follows from the two files' bytes: the installed
//! Python compiles the source to compare, and the answer is cached. Only among the machine's own modules
//! does the real time spare that work: if it is the recorded one, the copy is believed, as Python would believe it.

mod comparer;

use std::fs::File;
use std::io::{self, Read, Take, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use self::comparer::Comparer;
use crate::cache_folder::CacheFolder;
use crate::{Error, Result, lock};

/// The minor versions of Python 3 that are looked for. Those before have another header.
const VERSIONS: std::ops::Range<u32> = 7..30;
/// A larger source or copy is no module that a package has installed.
const MAX_FILE_BYTES: u64 = 64 << 20;
const MAX_CACHE_BYTES: u64 = 64 << 20;

/// The Pythons in the `bin` of a prefix such as `/usr`.
pub(crate) struct Installation {
    prefix: PathBuf,
    interpreters: OnceLock<Vec<Interpreter>>,
    cache_path: Option<PathBuf>,
    cache: OnceLock<Option<CacheFolder>>,
}

struct Interpreter {
    program: PathBuf,
    /// That of its compiled copies.
    extension: String,
    comparer: Mutex<Option<Comparer>>,
}

/// A source file, as guests are to see it.
pub(crate) struct Module<'a> {
    pub path: &'a Path,
    pub size: u64,
    /// `None` if it is in a mount, and so none of the machine's own.
    pub real_time: Option<i64>,
    /// Opens the real file at a guest's path.
    pub open: &'a dyn Fn(&Path) -> Option<Take<File>>,
}

impl Installation {
    /// The answers of comparisons are kept in the folder `cache_path`.
    pub fn at(prefix: impl Into<PathBuf>, cache_path: Option<PathBuf>) -> Self {
        let (interpreters, cache) = Default::default();
        Self { prefix: prefix.into(), interpreters, cache_path, cache }
    }

    /// Returns the time that guests see on a file, if they see one.
    pub fn time_of(
        &self,
        Module { path, size, real_time, open }: Module<'_>,
    ) -> Result<Option<i64>> {
        let is_module = path.extension().is_some_and(|extension| extension == "py");
        let real_time = real_time.filter(|_| path.starts_with(&self.prefix));
        let Some(name) = path.file_stem().filter(|_| is_module) else { return Ok(None) };
        if real_time.is_none() && !path.ancestors().any(holds_packages) {
            return Ok(None);
        }
        for interpreter in self.interpreters() {
            let copy_path = path.with_file_name("__pycache__").join(name);
            let copy_path = copy_path.with_added_extension(&interpreter.extension);
            let Some(mut copy) = open(&copy_path) else { continue };
            // These are the four words that PEP 552 defines.
            let mut header = [[0; 4]; 4];
            if copy.read_exact(header.as_flattened_mut()).is_ok()
                && let [_magic, 0, time, recorded_size] = header.map(u32::from_le_bytes)
                && u64::from(recorded_size) == size
                && size.max(copy.limit()) <= MAX_FILE_BYTES
                && let Some(source) = open(path)
                && (real_time == Some(time.into())
                    || self
                        .is_compiled_from(interpreter, source, header.as_flattened().chain(copy))
                        .map_err(Error::reading(&copy_path))?)
            {
                return Ok(Some(time.into()));
            }
        }
        Ok(None)
    }

    fn interpreters(&self) -> &[Interpreter] {
        self.interpreters.get_or_init(|| {
            Vec::from_iter(VERSIONS.rev().filter_map(|minor| {
                let within = |folder| self.prefix.join(format!("{folder}/python3.{minor}"));
                let program =
                    ["bin", "local/bin"].into_iter().map(within).find(|path| path.is_file())?;
                let extension = format!("cpython-3{minor}.pyc");
                Some(Interpreter { program, extension, comparer: Mutex::default() })
            }))
        })
    }

    fn is_compiled_from(
        &self,
        interpreter: &Interpreter,
        mut source_file: impl Read,
        mut copy_file: impl Read,
    ) -> io::Result<bool> {
        let (mut source, mut copy) = (Vec::new(), Vec::new());
        source_file.read_to_end(&mut source)?;
        copy_file.read_to_end(&mut copy)?;
        let open = || CacheFolder::open(self.cache_path.as_ref()?, MAX_CACHE_BYTES).ok();
        let Some(cache) = self.cache.get_or_init(open) else {
            return interpreter.compare(&source, &copy);
        };
        let build = interpreter.program.metadata()?;
        let hashes = [&source, &copy].map(|file| blake3::hash(file));
        let question = (&interpreter.program, build.len(), build.ctime(), hashes);
        let name = blake3::hash(format!("{question:?}").as_bytes());
        // An entry holds the hash of its answer, so one that is damaged counts as missing.
        let entry_of =
            |answer: bool| *blake3::keyed_hash(name.as_bytes(), &[answer.into()]).as_bytes();
        let read = |mut file: File| {
            let mut entry = [0; _];
            file.read_exact(&mut entry).ok()?;
            [true, false].into_iter().find(|&answer| entry_of(answer) == entry).map(Ok)
        };
        cache.read_or_make(name, Duration::from_secs(5), read, || {
            let answer = interpreter.compare(&source, &copy)?;
            let _only_costs_speed = cache.draft().and_then(|mut draft| {
                draft.write_all(&entry_of(answer))?;
                cache.keep(name, draft)
            });
            Ok(answer)
        })
    }
}

impl Interpreter {
    fn compare(&self, source: &[u8], copy: &[u8]) -> io::Result<bool> {
        let mut idle = lock(&self.comparer);
        let comparer = idle.take().map_or_else(|| Comparer::start(&self.program), Ok);
        let answer = comparer.and_then(|mut comparer| {
            comparer.compare(source, copy).inspect(|_| *idle = Some(comparer))
        });
        answer.map_err(|error| {
            let program = self.program.display();
            io::Error::other(format!("{program} could not compare it with its source ({error})"))
        })
    }
}

/// Whether installers put modules into a folder of this name. A project's own are left out: its `__pycache__` comes
/// and goes, and only a run that imports them may depend on that.
fn holds_packages(folder: &Path) -> bool {
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    matches!(name, "site-packages" | "dist-packages") || name.starts_with("python3.")
}

#[test]
fn a_module_shows_the_time_of_its_own_compiled_copy_whatever_its_real_time() {
    use std::os::unix::fs::symlink;
    use std::process::Command;

    let prefix = tempfile::tempdir().unwrap();
    let (bin, module) = (prefix.path().join("bin"), prefix.path().join("module.py"));
    let python = Path::new("/usr/bin/python3").canonicalize().unwrap();
    std::fs::create_dir(&bin).unwrap();
    symlink(&python, bin.join(python.file_name().unwrap())).unwrap();
    std::fs::write(&module, "def f(): return 1").unwrap();
    let (installation, time) =
        (Installation::at(prefix.path(), None), module.metadata().unwrap().mtime());
    let open = &|path: &Path| Some(File::open(path).ok()?.take(path.metadata().ok()?.len()));
    let at = |real_time| Module { path: &module, size: 17, real_time: Some(real_time), open };
    let shown = |real_time| installation.time_of(at(real_time)).unwrap();
    assert_eq!(shown(time), None);

    let mut compiler = Command::new(python);
    assert!(
        compiler.env_clear().args(["-m", "py_compile"]).arg(&module).status().unwrap().success()
    );
    assert_eq!([time, 0, time + 1].map(shown), [Some(time); 3]);
    assert_eq!(Installation::at("/usr", None).time_of(at(time)).unwrap(), None);
    for edit in ["def f(): return 2", "def f(): return ("] {
        std::fs::write(&module, edit).unwrap();
        assert_eq!(shown(time + 1), None);
    }
}
