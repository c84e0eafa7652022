//! The times of the Python modules that are installed on this machine.
//!
//! Python uses a module's compiled copy only if the source has the time that the copy records. So
//! a source shows that time if the copy was compiled from it. That follows from the two files' bytes.
//! The real time only spares the work of finding it out: if it is the recorded one, the copy is
//! believed, as Python would believe it. Otherwise the installed Python compiles the source to compare.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;

use crate::{Error, Result};

/// The minor versions of Python 3 that are looked for. Those before have another header.
const VERSIONS: std::ops::Range<u32> = 7..30;

/// Prints whether the copy holds the source's code. It runs neither.
const COMPARISON: &str = "
import marshal, sys
source, copy = (open(path, 'rb').read() for path in sys.argv[1:])
try: print(marshal.loads(copy[16:]) == compile(source, '', 'exec', dont_inherit=True))
except (SyntaxError, ValueError, EOFError, TypeError): print(False)";

/// The Pythons in the `bin` of a prefix such as `/usr`, and the modules anywhere below that prefix.
pub(crate) struct Installation {
    prefix: PathBuf,
    /// Each interpreter, and the extension of its compiled copies.
    interpreters: OnceLock<Vec<(PathBuf, String)>>,
}

impl Installation {
    pub fn at(prefix: impl Into<PathBuf>) -> Self {
        Self { prefix: prefix.into(), interpreters: OnceLock::new() }
    }

    /// Returns the time that guests see on the real file at `path`, if they see one.
    pub fn time_of(&self, path: &Path, size: u64, real_time: i64) -> Result<Option<i64>> {
        let is_module = path.extension().is_some_and(|extension| extension == "py");
        let Some(module) = path.file_stem().filter(|_| is_module && path.starts_with(&self.prefix))
        else {
            return Ok(None);
        };
        for (interpreter, extension) in self.interpreters() {
            let copy =
                path.with_file_name("__pycache__").join(module).with_added_extension(extension);
            if let Some([_magic, 0, time, recorded_size]) = header_of(&copy)
                && u64::from(recorded_size) == size
                && File::open(path).is_ok()
                && (i64::from(time) == real_time
                    || is_compiled_from(interpreter, path, &copy).map_err(Error::reading(&copy))?)
            {
                return Ok(Some(time.into()));
            }
        }
        Ok(None)
    }

    fn interpreters(&self) -> &[(PathBuf, String)] {
        self.interpreters.get_or_init(|| {
            Vec::from_iter(VERSIONS.rev().filter_map(|minor| {
                let within = |folder| self.prefix.join(format!("{folder}/python3.{minor}"));
                let program =
                    ["bin", "local/bin"].into_iter().map(within).find(|path| path.is_file());
                Some((program?, format!("cpython-3{minor}.pyc")))
            }))
        })
    }
}

/// Returns the four words that PEP 552 defines: a magic number, flags, and the source's time and size.
fn header_of(copy: &Path) -> Option<[u32; 4]> {
    let mut header = [[0; 4]; 4];
    copy.is_file().then(|| File::open(copy))?.ok()?.read_exact(header.as_flattened_mut()).ok()?;
    Some(header.map(u32::from_le_bytes))
}

#[allow(unsafe_code)]
fn is_compiled_from(interpreter: &Path, source: &Path, copy: &Path) -> io::Result<bool> {
    let mut python = Command::new(interpreter);
    python.args(["-I", "-S", "-B", "-c", COMPARISON]).args([source, copy]);
    // A worker traps `rdtsc`, and its child would inherit that.
    // SAFETY: the closure makes one syscall, which touches no memory.
    unsafe {
        python.pre_exec(|| {
            libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_ENABLE as libc::c_ulong);
            Ok(())
        });
    }
    let output = python.env_clear().stdin(Stdio::null()).output()?;
    String::from_utf8_lossy(&output.stdout).trim().to_lowercase().parse().map_err(|_| {
        let (program, status) = (interpreter.display(), output.status);
        io::Error::other(format!("{program} could not compare it with its source ({status})"))
    })
}

#[test]
fn a_module_shows_the_time_of_its_own_compiled_copy_whatever_its_real_time() {
    use std::os::unix::fs::{MetadataExt, symlink};

    let prefix = tempfile::tempdir().unwrap();
    let (bin, module) = (prefix.path().join("bin"), prefix.path().join("module.py"));
    let python = Path::new("/usr/bin/python3").canonicalize().unwrap();
    std::fs::create_dir(&bin).unwrap();
    symlink(&python, bin.join(python.file_name().unwrap())).unwrap();
    std::fs::write(&module, "def f(): return 1").unwrap();
    let (installation, time) =
        (Installation::at(prefix.path()), module.metadata().unwrap().mtime());
    let shown = |real_time| installation.time_of(&module, 17, real_time).unwrap();
    assert_eq!(shown(time), None);

    let mut compiler = Command::new(python);
    assert!(
        compiler.env_clear().args(["-m", "py_compile"]).arg(&module).status().unwrap().success()
    );
    assert_eq!([time, 0, time + 1].map(shown), [Some(time); 3]);
    assert_eq!(Installation::at("/usr").time_of(&module, 17, time).unwrap(), None);
    for edit in ["def f(): return 2", "def f(): return ("] {
        std::fs::write(&module, edit).unwrap();
        assert_eq!(shown(time + 1), None);
    }
}
