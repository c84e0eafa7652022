//! Keeps a bucket's index from giving up on a write that has stalled.
//!
//! A gateway notes a write in the index as pending, writes the object, and then completes the note.
//! After two minutes a listing may remove the note. The gateway would still confirm the write, which no
//! listing would ever have. No option changes that time, but each shard of an index can have its own,
//! its `tag_timeout`. A note that stays only makes each listing look at the object itself.
//!
//! A new shard has none, and clients make shards with each bucket. So every node keeps looking for them.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, io, thread};

use super::ceph::Ceph;
use super::status::{Published, Stage};

pub const POOL: &str = "default.rgw.buckets.index";
/// An empty object, whose name is a shard's with this before it, says that the shard has its timeout.
const MARK: &str = "has-tag-timeout";
/// Well within the two minutes, even if one look hangs until it is ended.
const PERIOD: Duration = Duration::from_secs(30);
const SHARDS_AT_ONCE: usize = 100;

/// None of Ceph's tools can call this method. Its argument is a version, the oldest version that can
/// read it, a length and the seconds: a century, since Ceph counts nanoseconds in 64 bits.
const SCRIPT: &str = "
import rados, struct, sys
pool, mark, *shards = sys.argv[1:]
timeout = struct.pack('<BBIQ', 1, 1, 8, 100 * 365 * 24 * 3600)
with rados.Rados(conffile='ceph.conf') as cluster, cluster.open_ioctx(pool) as objects:
    for shard in shards:
        objects.execute(shard, 'rgw', 'bucket_set_tag_timeout', timeout)
        objects.write_full(mark + shard, b'')
";

pub fn look_after(ceph: &Ceph, status: &Published) {
    let status = status.get();
    if status.stage == Stage::Serving && status.yields_to.is_none() {
        // What fails is tried again, here and on the other nodes.
        set_tag_timeouts(ceph).ok();
        thread::sleep(PERIOD);
    }
}

pub fn set_tag_timeouts(ceph: &Ceph) -> io::Result<()> {
    let names = ceph.run(&format!("rados --pool {POOL} ls"))?;
    for shards in unmarked_shards(&String::from_utf8_lossy(&names)).chunks(SHARDS_AT_ONCE) {
        let words = format!("{} - {POOL} {MARK} {}", python()?, shards.join(" "));
        ceph.run_with(&words, SCRIPT, "")?;
    }
    Ok(())
}

fn unmarked_shards(names: &str) -> Vec<&str> {
    let marked: BTreeSet<_> = names.lines().filter_map(|it| it.strip_prefix(MARK)).collect();
    names.lines().filter(|it| it.starts_with(".dir.") && !marked.contains(it)).collect()
}

/// The one that runs `ceph` has the module `rados`, which the first on the `PATH` may lack.
fn python() -> io::Result<String> {
    let script = fs::read(crate::process::find("ceph", "apt-get install ceph-common")?)?;
    let script = String::from_utf8_lossy(&script);
    let interpreter = script.lines().next().and_then(|it| it.strip_prefix("#!"));
    Ok(interpreter.filter(|it| it.contains("python")).unwrap_or("python3").trim().into())
}

#[test]
fn only_shards_without_a_mark_are_given_a_timeout() {
    let names = format!(".dir.a.1\n{MARK}.dir.a.1\n.dir.a.10\n{MARK}.dir.gone.0\nother\n.dir.b\n");
    assert_eq!(unmarked_shards(&names), [".dir.a.10", ".dir.b"]);
}
