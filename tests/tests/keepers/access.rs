//! Roles, TLS, and what a keeper refuses at its start.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidelock_fleet::Credentials;
use tidelock_fleet::keeper::Standing;
use tidelock_ledger::{
    Body, Content, Error, Event, Fact, Id, Reason, Result, Revocation, SkippedJournal, Topic,
};
use tidelock_tests::fleet::{Fleet, Node, Role};
use tidelock_tests::{Ended, eventually, execute};

use crate::rig::*;

#[track_caller]
pub fn is_allowed<T>(outcome: Result<T>) -> bool {
    match outcome {
        Ok(_) => true,
        Err(Error::Refused(text)) if text.contains("may not") => false,
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn each_role_commits_only_its_kinds_of_fact() {
    use Role::{Keeper, Owner, Reader, Shelf, Worker};
    let fleet = started(1);
    let of_sweep = |body| Fact::of_sweep(sweep(), body);
    let journal = SkippedJournal { keeper: "a".into(), founding: "f".into() };
    let cases = [
        (fact(1), &[Worker, Owner, Keeper][..]),
        (fact_with(1, Event::Forgiven(Vec::new())), &[Owner, Keeper]),
        (of_sweep(Body::Delete { copy: Id::random(), reason: Reason::Spare }), &[Owner, Keeper]),
        (of_sweep(Body::Withdrawn { orders: Vec::new() }), &[Owner, Keeper]),
        (of_sweep(Body::Inputs { runs: Vec::new(), listing: "small".into() }), &[Owner, Keeper]),
        // This one travels as an input, and is judged by what is in it.
        (
            of_sweep(Body::Inputs { runs: Vec::new(), listing: "large".repeat(100_000) }),
            &[Owner, Keeper],
        ),
        (of_sweep(Body::Deleted { copy: Id::random() }), &[Keeper]),
        (Fact::of_fleet(Body::JournalMerged(journal)), &[Keeper]),
        (Fact::of_fleet(Body::Revoked(Revocation { name: "ann".into(), serial: 1 })), &[Keeper]),
    ];
    for role in [Shelf, Reader, Worker, Owner, Keeper] {
        let client = ledger(&fleet.client(role));
        for (number, (fact, roles)) in cases.iter().enumerate() {
            assert_eq!(
                is_allowed(block_on(client.commit(vec![fact.clone()]))),
                roles.contains(&role),
                "{role}, {number}"
            );
        }
        assert_eq!(is_allowed(block_on(client.catalog())), role != Shelf);
        assert_eq!(
            is_allowed(block_on(client.put_input(Content::of_bytes("input")))),
            ![Shelf, Reader].contains(&role)
        );
    }
}

#[test]
fn a_refused_batch_leaves_nothing_and_a_large_fact_must_be_of_its_topic() {
    let fleet = started(1);
    let worker = ledger(&fleet.client(Role::Worker));
    let inner = Content::of_bytes(fact(1).encode());
    block_on(worker.put_input(inner.clone())).unwrap();
    for body in [
        Body::Large { input: inner.hash, topic: Topic::Catalog },
        Body::Withdrawn { orders: Vec::new() },
    ] {
        let outcome = block_on(worker.append(&[fact(0), Fact::of_sweep(sweep(), body)]));
        assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
    }
    fleet.expect(&[A], 0..0);
}

/// A client that retried would end as unavailable.
#[test]
fn wrong_credentials_are_refused_and_not_retried() {
    let (fleet, other) = (started(3), planned(3));
    let (ours, theirs) = (fleet.plan_of(Role::Owner), other.plan_of(Role::Owner).credentials);
    let trusting = Credentials { authority: ours.credentials.authority.clone(), ..theirs.clone() };
    for (credentials, cause) in
        [(theirs, "not of this fleet"), (trusting, "rejects the credentials")]
    {
        let plan = tidelock_fleet::Plan { credentials, ..ours.clone() };
        let outcome = commit(&fleet.client_by(&plan).with_patience(Duration::from_secs(30)), 0..10);
        assert!(
            matches!(&outcome, Err(Error::Refused(text)) if text.contains(cause)),
            "{outcome:?}"
        );
    }
    fleet.expect(&[A], 0..0);
}

/// Asks keeper A, or with `port` 1 its etcd.
pub fn curl(
    fleet: &Fleet,
    credentials: Option<&Credentials>,
    port: u16,
    path: &str,
    options: &[&str],
) -> Ended {
    let address = &fleet.local.keepers[0].address;
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--http1.1", "--fail-with-body", "--insecure", "--noproxy", "*"])
        .args(options);
    if let Some(Credentials { certificate, key, .. }) = credentials {
        fleet.bench.write("client.pem", format!("{certificate}{key}"));
        curl.arg("--cert").arg(fleet.bench.path("client.pem"));
    }
    execute(curl.arg(address.with_port(address.port + port).url(path)))
}

#[test]
fn nothing_answers_without_a_certificate_and_only_keepers_reach_etcd_or_a_peers_routes() {
    let fleet = started(1);
    let (owner, keeper) = (fleet.plan_of(Role::Owner).credentials, fleet.plan_of(Role::Keeper));
    curl(&fleet, Some(&owner), 0, "/status", &[]).expect(0).says("standing");
    curl(&fleet, Some(&owner), 0, "/peer/report", &["-XPOST"])
        .expect(22)
        .says("may not act as a keeper");
    curl(&fleet, Some(&keeper.credentials), 0, "/peer/report", &["-XPOST"]).expect(0);
    curl(&fleet, Some(&owner), 0, "/ledger/append", &["--data", "rubbish"])
        .expect(22)
        .says("malformed");
    curl(&fleet, Some(&keeper.keeper_secrets.unwrap().etcd), 1, "/version", &[])
        .expect(0)
        .says("etcdserver");
    for (credentials, port, path) in
        [(None, 0, "/status"), (None, 1, "/version"), (Some(&owner), 1, "/version")]
    {
        let refused = curl(&fleet, credentials, port, path, &[]);
        assert!(refused.code != Some(0) && refused.stdout.is_empty(), "{refused:?}");
    }
}

/// A relaying keeper's URL parser takes out the dots, so such a call reaches any of the elected one's routes.
#[test]
fn a_relayed_call_has_its_callers_rights_on_every_route() {
    let mut fleet = started(3);
    eventually("another than A is elected", || {
        if fleet.standing(A) == Some(Standing::Elected) {
            fleet.restart(&[A]);
        }
        [B, C].iter().any(|&keeper| fleet.standing(keeper) == Some(Standing::Elected))
    });
    fleet.wait_for(&[A]);
    for (role, route, refusal) in [
        (Role::Reader, "/peer/report", "may not act as a keeper"),
        (Role::Owner, "/peer/report", "may not act as a keeper"),
        (Role::Shelf, "/ledger/append", "may not use the ledger"),
    ] {
        let (caller, path) = (fleet.plan_of(role).credentials, format!("/x/..{route}"));
        let options = ["-XPOST", "--path-as-is", "-Htidelock-relay: yes", "--retry", "8"];
        curl(&fleet, Some(&caller), 0, &path, &options).expect(22).says(refusal);
    }
}

#[test]
fn a_keeper_takes_no_folder_that_is_in_use_or_anothers() {
    let (fleet, other) = (started(1), planned(1));
    let start = |plan: &std::path::Path| {
        fleet.bench.tidelock(&format!(
            "fleet keeper {} {}",
            plan.display(),
            fleet.local.disk(A).display()
        ))
    };
    start(&fleet.local.plan(A)).expect(2).says("another keeper is running");
    start(&other.local.plan(A)).expect(2).says("nor a keeper's folder of this fleet");
    start(&fleet.local.owners_plan()).expect(2).says("this needs keeper");
}

#[test]
fn a_keeper_answers_however_many_strangers_connect() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let (mut fleet, servers) = (planned(1), [A, Node::Shelf(0), Node::Shelf(1)]);
    for server in servers {
        fleet.start_below(&["prlimit", "--nofile=256"], server, |command| command);
    }
    fleet.wait_until_whole();
    for (node, server) in
        servers.into_iter().zip([&fleet.local.keepers[0], &fleet.local.shelves[0]])
    {
        let connect = |_| {
            assert!(!fleet.log(node).contains("Too many open files"), "{}", fleet.log(node));
            TcpStream::connect(server.address.to_string()).unwrap()
        };
        let _strangers = Vec::from_iter((0..1000).map(connect));
        fleet.commit(0..10);
        fleet.expect(&[A], 0..10);
        fleet.wait_until_whole();
    }
}

#[test]
fn no_other_user_can_read_a_servers_keys() {
    let fleet = planned(1);
    let folders = Vec::from_iter(fleet.local.servers().map(|server| fleet.local.disk(server)));
    for folder in &folders {
        fs::create_dir(folder).unwrap();
        fs::set_permissions(folder, PermissionsExt::from_mode(0o755)).unwrap();
    }
    let fleet = fleet.started();
    let plans = fleet.bench.files(&fleet.local.plans().to_string_lossy());
    assert!(plans.len() >= 7, "{plans:?}");
    for path in [folders, plans, vec![fleet.local.disk(A).join("etcd/key.pem")]].concat() {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}
