//! A fleet whose only shelf is a bucket, which here is a small server on loopback.

use std::fs;

use tidelock_ledger::{Body, Fact, Naming};
use tidelock_tests::bucket::Bucket;
use tidelock_tests::fleet::{Fleet, Layout, LocalFleet, Node, OWNER, Process};
use tidelock_tests::{Ended, eventually, execute, root};

use crate::many_sweeps::forged_blob;
use crate::sweeps::bench;
use crate::{audit, report, rot};

#[test]
fn a_bucket_gets_each_blob_once_and_what_it_loses_is_run_again() {
    let bucket = Some("s3://traces/fleet".into());
    let mut fleet =
        Fleet::plan_as(bench(), &Layout { bucket, ..LocalFleet::loopback_layout(1, 0).unwrap() });
    let host = fleet.local.keepers[0].address.host();
    fs::create_dir(fleet.bench.path("objects")).unwrap();
    let server = Process::start_group("python3", &fleet.bench.path("bucket.log"), |command| {
        command.arg(root().join("tests/programs/plain_bucket.py"));
        command.args([&host, "7480"]).arg(fleet.bench.path("objects"))
    });
    let server = server.unwrap();
    let endpoint = format!("http://{host}:7480");
    let variables = [
        ("AWS_ENDPOINT", &*endpoint),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
        ("AWS_REGION", "us-east-1"),
    ];
    let client = |fleet: &Fleet, arguments: &str| -> Ended {
        execute(fleet.bench.command(arguments.split(' ')).args(["--fleet", OWNER]).envs(variables))
    };
    let start_worker = |fleet: &mut Fleet| {
        fleet.start_with(Node::Worker(0), |command| command.arg("--jobs=1").envs(variables));
    };
    fleet.start_with(Node::Keeper(0), |command| command.envs(variables));
    start_worker(&mut fleet);
    fleet.wait_until_whole();
    client(&fleet, "sweep scenario/s.yaml --seeds 1..10 --rerun-percent 0 --store test").expect(0);
    fleet.kill(Node::Worker(0));
    audit(&fleet).expect(0);
    let (mut objects, whole) = (fleet.bench.files("objects"), report(&fleet));
    // This server deletes nothing, so the status's trial stays.
    objects.retain(|object| !object.ends_with("write-trial"));
    assert!(whole["blobs"] == objects.len() && whole["copies"] == objects.len(), "{whole}");

    rot(&objects[0]);
    objects[1..].iter().for_each(|object| fs::remove_file(object).unwrap());
    audit(&fleet).expect(1).says("10 runs are lost");
    start_worker(&mut fleet);
    fleet.wait_until_whole();
    client(&fleet, "verify test").expect(0);

    drop(server);
    eventually("the outage shows", || fleet.status().expect(1).stdout.contains("the bucket"));
    assert_eq!(report(&fleet)["lost_runs"], 0);
}

/// A fleet with no worker, whose bucket has a blob for each of two seeds. Both have just been audited.
struct Audited {
    fleet: Fleet,
    bucket: Bucket,
}

impl Audited {
    fn new() -> Self {
        Self::with(Bucket::start())
    }

    fn with(bucket: Bucket) -> Self {
        let layout = Layout {
            bucket: Some("s3://b/fleet".into()),
            ..LocalFleet::loopback_layout(1, 0).unwrap()
        };
        let mut this = Self { fleet: Fleet::plan_as(bench(), &layout), bucket };
        [Node::Keeper(0), Node::Worker(0)].into_iter().for_each(|node| this.start(node));
        this.run("sweep scenario/s.yaml --seeds 1 --rerun-percent 0 --store test").expect(0);
        this.run("sweep scenario/s.yaml --seeds 2 --rerun-percent 0 --store test").expect(0);
        this.fleet.kill(Node::Worker(0));
        eventually("an audit passes", || audit(&this.fleet).code == Some(0));
        this
    }

    fn start(&mut self, node: Node) {
        self.fleet.start_with(node, |command| {
            self.bucket.admit(command);
            command
        });
    }

    fn run(&self, arguments: &str) -> Ended {
        let mut command = self.fleet.bench.command(arguments.split(' '));
        self.bucket.admit(&mut command);
        execute(command.args(["--fleet", OWNER]))
    }
}

#[test]
fn an_audit_deletes_its_own_strays_and_no_copy_of_another_fleet_in_the_same_place() {
    let Audited { fleet: first, bucket } = Audited::new();
    let second = Audited::with(bucket);
    let (objects, (key, bytes)) = {
        let state = second.bucket.state();
        (state.objects.clone(), state.objects.clone().pop_first().unwrap())
    };
    let (start, last) = key.split_at(key.len() - 1);
    let twin = format!("{start}{}", if last == "0" { 1 } else { 0 });
    second.bucket.state().objects.insert(twin, bytes);
    for fleet in [&first, &second.fleet] {
        eventually("an audit passes", || audit(fleet).code == Some(0));
    }
    assert!(objects.len() == 4 && second.bucket.state().objects == objects);
}

#[test]
fn a_store_that_is_deleted_during_an_outage_of_its_bucket_frees_its_room_afterwards() {
    let mut audited = Audited::new();
    audited.bucket.state().hook = Box::new(|_| Some((403, "AccessDenied")));
    let mut delete = audited.fleet.bench.command(["fleet", "delete", OWNER, "test"]);
    audited.bucket.admit(&mut delete);
    execute(&mut delete).expect(0);
    eventually("the keeper has tried", || {
        let log = audited.fleet.log(Node::Keeper(0));
        log.contains("cleared a deleted store away") || log.contains("will try again to clear")
    });
    audited.fleet.kill(Node::Keeper(0));
    audited.bucket.state().hook = Box::new(|_| None);
    audited.start(Node::Keeper(0));
    eventually("the traces are gone", || audited.bucket.state().objects.is_empty());
}

#[test]
fn no_seed_is_called_finished_once_its_bucket_has_been_emptied() {
    let mut audited = Audited::new();
    audited.bucket.state().objects.clear();
    audited.run("results test").expect(1).says("lost");
    audited.start(Node::Worker(0));
    eventually("the seeds are made again", || audited.run("results test").code == Some(0));
    audited.run("fetch test --seed 2 --out run").expect(0);
}

#[test]
fn an_object_that_cannot_be_read_is_lost_only_if_another_can() {
    let audited = Audited::new();
    let refuse = |keys: Vec<String>| {
        audited.bucket.state().hook =
            Box::new(move |request| keys.contains(&request.key).then_some((403, "AccessDenied")));
    };
    let keys = Vec::from_iter(audited.bucket.state().objects.keys().cloned());
    refuse(keys.clone());
    audit(&audited.fleet).expect(1);
    eventually("both are in doubt", || report(&audited.fleet)["short_blobs"] == 2);

    refuse(keys[..1].to_vec());
    eventually("one is lost", || report(&audited.fleet)["lost_runs"] == 1);
    audited.run("results test").expect(1).says("1 passed");
}

#[test]
fn the_status_misses_no_loss_among_many_objects_even_if_it_may_not_list_them() {
    let audited = Audited::new();
    let (fleet, bucket, mut keys) = (&audited.fleet, &audited.bucket, Vec::new());
    let mut bodies =
        vec![Body::Named(Naming { name: "many".into(), scenario: "".into(), start: 1 })];
    for seed in 0..8000 {
        bodies.extend(forged_blob(seed, &[""], |copy, bytes| {
            keys.push(format!("fleet/blobs/{}", copy.key()));
            bucket.state().objects.insert(keys[keys.len() - 1].clone(), bytes.into());
        }));
    }
    let facts = bodies.into_iter().map(|body| Fact::of_sweep(crate::sweep(), body)).collect();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(crate::clients(fleet, OWNER).0.commit(facts)).unwrap();
    for (turn, key) in keys.iter().take(3).enumerate() {
        if turn == 2 {
            bucket.state().hook =
                Box::new(|it| (it.method == "LIST").then_some((403, "AccessDenied")));
        }
        fleet.wait_until_whole();
        let bytes = bucket.state().objects.remove(key).unwrap();
        fleet.status().expect(1);
        bucket.state().objects.insert(key.clone(), bytes);
        eventually("an audit passes", || audit(fleet).code == Some(0));
    }
    assert!(bucket.state().served.iter().any(|(method, _)| method == "LIST"));
}

#[test]
fn a_fleet_is_not_whole_while_its_bucket_takes_no_writes() {
    let mut audited = Audited::new();
    let refuse_writes_below = |bucket: &Bucket, prefix: &'static str| {
        bucket.state().hook = Box::new(move |request| {
            (request.method == "PUT" && request.key.starts_with(prefix)).then_some((507, "Full"))
        });
    };
    refuse_writes_below(&audited.bucket, "");
    audited.fleet.status().expect(1).says("it takes no writes");

    // The keeper's trial now succeeds, so only the workers know.
    refuse_writes_below(&audited.bucket, "fleet/blobs");
    audited.start(Node::Worker(0));
    audited
        .run("sweep scenario/s.yaml --seeds 3 --rerun-percent 0 --store test --detach")
        .expect(0);
    eventually("the status says why", || audited.fleet.status().stdout.contains("no run finishes"));
    audited.fleet.status().expect(1).says("Full");
    audited.bucket.state().hook = Box::new(|_| None);
    audited.fleet.wait_until_whole();
}
