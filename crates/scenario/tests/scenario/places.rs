use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tidelock_scenario::{Error, Found, Mount, Resolved, Scenario};

use crate::plan;

/// Lays out a project in `top`, and resolves a scenario two levels down in it that runs `program`.
fn resolve_in(top: &Path, program: &str) -> Result<Resolved, Error> {
    let folder = top.join("examples/demo");
    fs::create_dir_all(folder.join("shadow.data.template/hosts/a")).unwrap();
    fs::create_dir_all(top.join("target")).unwrap();
    for file in [top.join("target/daemon"), folder.join("tool-beside")] {
        fs::write(&file, "").unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o755)).unwrap();
    }
    let hosts =
        format!("{{ a: {{ processes: [{{ path: {program} }}] }}, b: {{ processes: [] }} }}");
    fs::write(folder.join("s.yaml"), format!("general: {{ stop_time: 1 }}\nhosts: {hosts}"))
        .unwrap();
    let scenario = Scenario::load(&folder.join("s.yaml"))?;
    scenario.resolve(1, |path| look_in(&scenario.places().mounts, Path::new(path)))
}

fn look_in(mounts: &[Mount], guest: &Path) -> Found {
    let inside = |mount: &Mount| Some(mount.real.join(guest.strip_prefix(&mount.guest).ok()?));
    match mounts.iter().rev().find_map(inside).map(fs::metadata) {
        Some(Ok(found)) if found.is_dir() => Found::Folder,
        Some(Ok(found)) => Found::File { executable: found.permissions().mode() & 0o111 != 0 },
        _ => Found::Nothing,
    }
}

#[test]
fn the_world_does_not_depend_on_where_the_scenario_is() {
    let top = tempfile::tempdir().unwrap();
    let resolved = resolve_in(top.path(), "../../target/daemon").unwrap();
    let moved = resolve_in(&top.path().join("else/where"), "../../target/daemon").unwrap();
    assert_eq!(resolved.table, moved.table);

    let a = plan(resolved.world(), "a");
    assert_eq!(a.processes[0].path, "/outside/2/target/daemon");
    assert_eq!(a.template, Some(a.working_directory));
    assert_eq!(plan(resolved.world(), "b").template, None);
}

#[test]
fn a_program_that_cannot_run_is_refused() {
    let top = tempfile::tempdir().unwrap();
    for (program, phrase) in [
        ("./nothing", "doesn't exist"),
        ("./s.yaml", "chmod +x"),
        ("../demo", "is a folder"),
        ("tool-beside", "write `./tool-beside`"),
        ("no-such-tool", "looked in /usr/local/sbin"),
    ] {
        let report = resolve_in(top.path(), program).err().unwrap().to_string();
        assert!(report.contains(phrase) && report.contains("s.yaml:2:"), "{report}");
    }
}

#[test]
fn an_image_is_searched_through_the_callback() {
    let text = "
general: { stop_time: 1, root: image.tar, include: [/usr/lib/python3, ../data] }
hosts: { a: { processes: [{ path: nginx }] } }";
    let scenario = crate::parse(text).unwrap();
    assert_eq!(scenario.places().root.as_deref(), Some(Path::new("/real/folder/image.tar")));
    assert_eq!(scenario.included_folders(), ["/usr/lib/python3", "/outside/1/data"]);
    let mounts =
        scenario.places().mounts.iter().map(|mount| (&*mount.guest, mount.real.to_str().unwrap()));
    assert_eq!(Vec::from_iter(mounts), [("/outside/1", "/real"), ("/scenario", "/real/folder")]);

    let look = |path: &str| Found::File { executable: path == "/usr/sbin/nginx" };
    let resolved = scenario.resolve(1, look).unwrap();
    assert_eq!(plan(resolved.world(), "a").processes[0].path, "/usr/sbin/nginx");
}
