//! Ordinary machines: a bundle that was made here must replay to the same digest in a container,
//! with no rights, and on Debian 12's own kernel with an emulated processor.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tidelock_tests::{
    Bench, Ended, alone, binary, counted, debians_kernel, driftnet, edited, execute,
};

/// Each replays every bundle, in a folder that has them and the binary. It prints the last line
/// only if all were identical.
const REPLAYS: &str = r#"
set -e
./tidelock doctor
for bundle in *.bundle; do
    for options in "--workers 2" "--workers 1 --pack"; do ./tidelock replay "$bundle" $options; done
done
echo "all of them agree"
"#;

fn with_tidelock() -> Bench {
    let bench = Bench::default();
    execute(Command::new("strip").arg("-o").arg(bench.path("tidelock")).arg(binary("tidelock")))
        .expect(0);
    bench
}

/// Holds the binary, [`REPLAYS`] and the bundles: many light processes under chaos, and a shell
/// with its children, each native and counted.
fn with_bundles() -> Bench {
    let (example, bench) = (Bench::with_example("busybox"), with_tidelock());
    let shell = fs::read_to_string(example.path("scenario.yaml")).unwrap();
    let relays = edited(&driftnet("small.yaml"), &[("15 s", "3 s")]) + "chaos: true\n";
    for (name, scenario) in
        [("a", counted(&shell)), ("b", shell), ("c", counted(&relays)), ("d", relays)]
    {
        let ended = example.run(&scenario, name, "");
        assert!(matches!(ended.code, Some(0 | 1)), "{}", ended.stderr);
        example.tidelock(&format!("bundle {name} --out {name}.bundle")).expect(0);
        let bundle = format!("{name}.bundle");
        bench.write(&bundle, fs::read(example.path(&bundle)).unwrap());
    }
    bench.write("replays.sh", REPLAYS);
    fs::set_permissions(bench.path(""), Permissions::from_mode(0o755)).unwrap();
    bench
}

fn shell(bench: &Bench, script: &str) -> Ended {
    execute(
        Command::new("bash").args(["-eo", "pipefail", "-c", script]).current_dir(bench.path("")),
    )
}

#[test]
fn a_container_with_no_root_no_home_and_a_tiny_dev_shm_gives_the_same_digests() {
    let bench = with_bundles();
    bench.compile("programs/container.c", &["-lseccomp"]);
    shell(&bench, "./container setarch -R true").expect(1).says("not permitted");
    // Root can become another user. Anybody else can mount only in a user namespace, and then
    // gives up its capabilities.
    let (namespace, user) = match rustix::process::getuid().is_root() {
        true => ("", "--reuid 65534 --regid 65534 --clear-groups"),
        false => ("--map-root-user", "--bounding-set -all"),
    };
    let inside = format!(
        "mount -t tmpfs -o size=4k small /dev/shm && \
         setpriv {user} env -i HOME=/nonexistent ./container /bin/sh replays.sh"
    );
    let isolated = "--mount --net --ipc --pid --fork --mount-proc";
    let ended = shell(&bench, &format!("unshare {namespace} {isolated} sh -c '{inside}'"));
    ended.expect(0).says("all of them agree");
}

/// On a newer Linux, a call can pass the seccomp filter. Others need no dispatch.
#[test]
fn a_container_that_refuses_syscall_user_dispatch_is_named_if_that_matters() {
    let bench = Bench::default();
    bench.compile("programs/container.c", &["-lseccomp"]);
    bench.compile("programs/unfiltered.c", &[]);
    let matters = shell(&bench, "./unfiltered").code != Some(0);
    // The second stands for an old Linux that has been given the new calls.
    for disguise in ["", "setarch --uname-2.6"] {
        let tidelock = binary("tidelock").display().to_string();
        let doctor = format!("NO_DISPATCH=1 {disguise} ./container {tidelock} doctor");
        match matters {
            true => shell(&bench, &doctor).expect(4).says("refused syscall user dispatch"),
            false if disguise.is_empty() => shell(&bench, &doctor).expect(0).says("a trial run"),
            false => continue,
        };
    }
}

#[test]
fn doctor_gives_the_flag_that_lifts_a_containers_limit() {
    let bench = Bench::default();
    bench.write(
        "many.yaml",
        "general: { stop_time: 1s }\nhosts: { h: { count: 4000, processes: [] } }",
    );
    let version_1 = "4:memory:/docker/1f\n3:pids:/docker/1f\n0::/\n";
    let version_2 = "0::/pod/container\n";
    for (membership, files, flag) in [
        (version_1, "pids/pids.max=4200 pids/pids.current=300", "--pids-limit=-1"),
        (version_1, "memory/memory.limit_in_bytes=999999999", "--memory=2342m"),
        (
            version_2,
            "pod/pids.max=500 pod/pids.current=1 pod/container/pids.max=max",
            "--pids-limit=-1",
        ),
        (version_2, "pod/container/memory.max=999999999 pod/memory.max=max", "--memory=2342m"),
        (version_2, "pod/container/memory.max=max pod/memory.high=999999999", "--memory=2342m"),
    ] {
        fs::remove_dir_all(bench.path("groups")).ok();
        bench.write("membership", membership);
        for (path, value) in files.split(' ').filter_map(|file| file.split_once('=')) {
            bench.write(&format!("groups/{path}"), value);
        }
        let inside = format!(
            "mount --bind groups /sys/fs/cgroup && mount --bind membership /proc/$$/cgroup && \
             exec {} doctor many.yaml",
            binary("tidelock").display()
        );
        shell(&bench, &format!("unshare --map-root-user --mount sh -c '{inside}'"))
            .expect(4)
            .says(flag);
    }
}

#[test]
fn linux_6_1_on_an_emulated_processor_gives_the_same_digests() {
    let bench = with_bundles();
    // Its pages compress well, and it passes only if most of them are parked.
    let large = Bench::with_program("parked");
    let scenario =
        alone("./parked", "comb 200").replace("general: {", "general: { memory_budget: 140 MiB,");
    large.run(&scenario, "run", "").expect(0);
    large.tidelock("bundle run --out e.bundle").expect(0);
    bench.write("e.bundle", fs::read(large.path("e.bundle")).unwrap());
    // It has no `PAGEMAP_SCAN`, so snapshots find their pages in another way.
    let sleeper = Bench::default();
    sleeper.compile("programs/sleeper.c", &["-static"]);
    bench.write("sleep/note", "note");
    bench.write("sleep/scenario.yaml", alone("./sleeper", ""));
    fs::copy(sleeper.path("sleeper"), bench.path("sleep/sleeper")).unwrap();
    let commands = "mkdir cache; mount -t tmpfs cache cache
        for run in one two; do XDG_CACHE_HOME=/cache ./tidelock run sleep/scenario.yaml --snapshot 0.5s --out tmp/$run; done
        ./tidelock diff tmp/one tmp/two && echo both runs are alike
        uname -r; sh replays.sh";
    let ended = boot(&bench, "", commands).says("6.1.").says("all of them agree");
    ended.says("began at its snapshot").says("both runs are alike");
}

/// Such a processor may stop its tick while one process runs, and ticks bound the work that a host has done natively.
#[test]
fn a_processor_with_nohz_full_counts_a_host_from_the_same_point() {
    let (here, there) = (Bench::default(), with_tidelock());
    here.compile("programs/scripted_job.c", &["-static"]);
    there.write("job/scripted_job", fs::read(here.path("scripted_job")).unwrap());
    fs::set_permissions(there.path("job/scripted_job"), Permissions::from_mode(0o755)).unwrap();
    // One computation just over the limit, with no call, and then a spinning thread.
    let scenario = alone("./scripted_job", "h1 k195000000 o");
    there.write("job/scenario.yaml", edited(&scenario, &[("10 min", "10s, cpu_budget: 1h")]));
    let run = "run job/scenario.yaml --workers 1 --out";
    there.tidelock(&format!("{run} run")).expect(0).says("is counted from");
    let commands = format!(
        "echo tickless: $(cat /sys/devices/system/cpu/nohz_full)
        taskset -c 1 ./tidelock {run} tmp/run && ./tidelock diff run tmp/run && echo both runs are alike"
    );
    boot(&there, "nohz_full=1", &commands).says("tickless: 1").says("both runs are alike");
}

/// Boots Debian's kernel with these `parameters`, on an emulated machine that has the files of `bench` and runs `commands`.
fn boot(bench: &Bench, parameters: &str, commands: &str) -> Ended {
    let init = format!(
        "#!/bin/busybox sh
        /bin/busybox --install -s /bin
        mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev
        {commands}
        poweroff -f\n"
    );
    bench.write("init", init);
    // QEMU 7.2 reads the frame of a program's `iretq` as the supervisor, which SMAP forbids.
    let script = format!(
        "mkdir bin proc sys dev tmp; cp /bin/busybox bin; chmod +x init
         cp --parents --dereference $(ldd tidelock | grep -o '/[^ ]*') .
         find . -not -name initrd | cpio --quiet --create --format newc > initrd
         exec qemu-system-x86_64 -accel tcg -cpu max,-smap -smp 2 -m 2G -nic none -nographic \
             -no-reboot -kernel '{}' -initrd initrd -append 'console=ttyS0 quiet panic=-1 no_timer_check {parameters}'",
        debians_kernel().display()
    );
    shell(bench, &script).expect(0)
}
