//! `prepare`: files that are made from the seed before time zero, wherever the run is made.

use std::fs;

use tidelock_tests::fleet::{Fleet, Node};
use tidelock_tests::{Bench, Ended, execute};

const SCENARIO: &str = "general: { stop_time: 9s }
prepare:
  - for_each: peer
    run: [sh, -ec, 'openssl req -x509 -newkey ed25519 -nodes -subj /CN={name} -keyout {name}.key -out {name}.pem;
      openssl pkey -in {name}.key -pubout | sed -n 2p | tee -a genesis > {name}.id']
  - { run: [sh, -ec, 'cp /scenario/motto .; mkdir -m 700 empty; ln -s /prepared/genesis link; head -c 300000 /dev/urandom > large'] }
hosts:
  peer:
    count: 3
    processes:
      - path: sh
        args:
          - -ec
          - |
            cd /prepared
            openssl pkey -in {name}.key -pubout | sed -n 2p
            echo {each:peer: :{file:{name}.id}}
            echo $(cat link)
            openssl verify -CAfile {name}.pem {name}.pem
            stat -c '%a %U %s' {name}.key large; stat -c %a empty; cat motto
            echo mine >> genesis; sleep 1; wc -l < genesis";

fn bench() -> Bench {
    let bench = Bench::default();
    bench.write("scenario.yaml", SCENARIO);
    bench.write("motto", "one\n");
    bench
}

/// `cache` is a folder outside the scenario's.
fn with_cache(bench: &Bench, cache: &Bench, arguments: &str) -> Ended {
    execute(bench.command(arguments.split(' ')).env("XDG_CACHE_HOME", cache.path("")))
}

#[test]
fn every_host_finds_the_keys_of_all_and_each_seed_has_its_own() {
    let bench = bench();
    bench.run(SCENARIO, "one", "--seed 1").expect(0);
    bench.run(SCENARIO, "two", "--seed 2").expect(0);
    let outputs = ["peer0", "peer1", "peer2"].map(|host| bench.output("one", host, "stdout"));
    let ids = outputs.each_ref().map(|output| output.lines().next().unwrap());
    assert!(ids[0] != ids[1] && !bench.output("two", "peer0", "stdout").contains(ids[0]));
    for (index, output) in outputs.iter().enumerate() {
        let (own, all) = (ids[index], ids.join(" "));
        assert_eq!(
            *output,
            format!(
                "{own}\n{all}\n{all}\npeer{index}.pem: OK\n600 user 119\n644 user 300000\n700\none\n4\n"
            )
        );
    }
}

#[test]
fn a_warm_a_cold_and_a_damaged_cache_give_one_digest() {
    let (bench, cache) = (bench(), Bench::default());
    let entries = || {
        let all = fs::read_dir(cache.path("tidelock/prepared"))
            .unwrap()
            .map(|entry| entry.unwrap().path());
        Vec::from_iter(all.filter(|path| fs::metadata(path).unwrap().len() > 0))
    };
    let inode = |path| std::os::unix::fs::MetadataExt::ino(&fs::metadata(path).unwrap());
    with_cache(&bench, &cache, "run scenario.yaml --out cold --workers 1").expect(0);
    let [entry] = &entries()[..] else { panic!("{:?}", entries()) };
    let first = inode(entry);
    with_cache(&bench, &cache, "run scenario.yaml --out warm --workers 3").expect(0);
    assert_eq!(inode(entry), first);
    let mut bytes = fs::read(entry).unwrap();
    bytes[5000] ^= 1;
    fs::write(entry, bytes).unwrap();
    with_cache(&bench, &cache, "run scenario.yaml --out damaged").expect(0);
    for run in ["warm", "damaged"] {
        assert_eq!(bench.digest(run), bench.digest("cold"));
        assert_eq!(
            bench.json(&format!("{run}/manifest.json"))["inputs"],
            bench.json("cold/manifest.json")["inputs"]
        );
    }

    bench.write("motto", "two\n");
    with_cache(&bench, &cache, "run scenario.yaml --out changed").expect(0);
    assert!(bench.output("changed", "peer0", "stdout").contains("\ntwo\n"));
    with_cache(&bench, &cache, "replay cold").expect(2).says("motto");
}

#[test]
fn replays_bundles_workers_and_snapshots_need_nothing_more() {
    let (bench, cold) = (bench(), Bench::default);
    bench.tidelock("run scenario.yaml --seed 3 --out run").expect(0);
    with_cache(&bench, &cold(), "sweep scenario.yaml --seeds 1..4 --jobs 2 --store store")
        .expect(0);
    bench.tidelock("fetch store --seed 3 --out fetched").expect(0);
    for out in ["saved", "restored"] {
        bench
            .tidelock(&format!("run scenario.yaml --seed 3 --snapshot 900ms --out {out}"))
            .expect(0);
    }
    assert!(!bench.json("restored/stats.json")["restored_s"].is_null());
    for run in ["fetched", "saved", "restored"] {
        assert_eq!(bench.digest(run), bench.digest("run"));
    }
    with_cache(&bench, &cold(), "replay run --host peer1").expect(0);
    bench.tidelock("shell run --host peer1 --at 1ms -- cat /prepared/motto").expect(0).says("one");
    bench.tidelock("bundle run --out run.bundle").expect(0);
    fs::remove_file(bench.path("motto")).unwrap();
    with_cache(&bench, &cold(), "replay run.bundle").expect(0);
}

#[test]
fn a_shrunk_run_has_the_same_keys() {
    let bench = bench();
    bench
        .run(&SCENARIO.replace("echo mine", "[ {index} != 2 ] || exit 7; echo mine"), "run", "")
        .expect(1);
    bench.tidelock("shrink run --out small").says("exited with 7");
    assert!(!bench.path("small/hosts/peer0").exists());
    assert_eq!(bench.output("small", "peer2", "stdout"), bench.output("run", "peer2", "stdout"));
}

#[test]
fn a_step_that_fails_is_named_with_its_last_words() {
    let bench = bench();
    for (from, to, expected) in [
        (
            "openssl req",
            "[ {index} = 0 ] || { echo no luck for {name} >&2; exit 3; }; openssl req",
            "no luck for peer1",
        ),
        ("cp /scenario/motto .", "sleep infinity", "scenario.yaml:6: a step of `prepare` failed"),
        ("{file:{name}.id}", "{file:{name}.di}", "has made no file `peer0.di`"),
        ("{file:{name}.id}", "{file:large}", "`large` is no text"),
        ("{file:{name}.id}", "{index+{file:time}}", "can't compute"),
        ("for_each: peer", "for_each: pear", "did you mean `peer`?"),
        (
            "{ run: [sh,",
            "{ run: [./keygen,",
            "scenario.yaml:6: the program `./keygen` doesn't exist",
        ),
    ] {
        let scenario =
            SCENARIO.replace(from, to).replace("motto .", "motto .; echo 12:075000 > time");
        bench.run(&scenario, "run", "").expect(2).says(expected);
        assert!(!bench.path("run").exists());
    }
}

#[test]
fn steps_run_in_the_default_image_and_hosts_with_an_image_find_their_files() {
    let bench = Bench::default();
    fs::create_dir_all(bench.path("root/bin")).unwrap();
    fs::copy("/bin/busybox", bench.path("root/bin/busybox-in-image")).unwrap();
    let scenario = "general: { stop_time: 9s }
host_option_defaults: { image: root, user: root }
prepare: [{ run: [/bin/busybox-in-image, sh, -c, 'echo made > key'] }]
hosts: { peer: { processes: [{ path: /bin/busybox-in-image, args: cat /prepared/key }] } }";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "peer", "stdout"), "made\n");
}

#[test]
fn a_fleet_makes_the_same_files_from_inputs_that_only_some_seeds_read() {
    let mut fleet = Fleet::plan(Bench::default(), 1, 2).started();
    fleet.start(Node::Worker(0));
    let bench = &fleet.bench;
    for part in 0..3 {
        bench.write(&format!("parts/{part}"), format!("part {part}\n"));
    }
    bench.write(
        "s.yaml",
        "general: { stop_time: 9s }
prepare: [{ run: [bash, -c, 'echo $(< /scenario/parts/$(({seed} % 3))) $SRANDOM > key'] }]
hosts: { peer: { processes: [{ path: echo, args: ['{file:key}'] }] } }",
    );
    fleet.as_owner("sweep s.yaml --seeds 1..6 --store keys").expect(0).says("6 passed");
    for seed in [2, 6] {
        let (fetched, own) = (format!("fetched{seed}"), format!("own{seed}"));
        fleet.as_reader(&format!("fetch keys --seed {seed} --out {fetched}")).expect(0);
        with_cache(bench, &Bench::default(), &format!("run s.yaml --seed {seed} --out {own}"))
            .expect(0);
        assert_eq!(bench.digest(&fetched), bench.digest(&own));
        assert!(bench.output(&own, "peer", "stdout").starts_with(&format!("part {} ", seed % 3)));
    }
}
