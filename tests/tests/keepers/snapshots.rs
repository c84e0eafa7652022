//! A keeper's machine goes back with its memory. A paused keeper stands for the snapshot, and another on
//! a copy of its disk for the machine that went on. A relay gives the plan's address to one or the other.

use std::fs::File;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidelock_tests::binary;
use tidelock_tests::fleet::{Fleet, Process, Role};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::*;

/// What each machine of B adds to the plan's ports.
const SNAPSHOT: u16 = 100;
const LATER: u16 = 200;

fn address_of_b(fleet: &Fleet, offset: u16) -> SocketAddr {
    let public: SocketAddr = fleet.local.keepers[1].address.to_string().parse().unwrap();
    SocketAddr::new(public.ip(), public.port() + offset)
}

/// Returns three keepers that serve, and the relay's switch.
fn with_b_behind_a_relay() -> (Fleet, Arc<Mutex<u16>>) {
    let (mut fleet, offset) = (planned(3), Arc::new(Mutex::new(SNAPSHOT)));
    for port in [address_of_b(&fleet, 0), address_of_b(&fleet, 1)] {
        let offset = offset.clone();
        block_on(async move {
            let listener = TcpListener::bind(port).await.unwrap();
            tokio::spawn(async move {
                while let Ok((mut from, _)) = listener.accept().await {
                    let to = SocketAddr::new(port.ip(), port.port() + *offset.lock().unwrap());
                    tokio::spawn(async move {
                        tokio::io::copy_bidirectional(&mut from, &mut TcpStream::connect(to).await?)
                            .await
                    });
                }
            });
        });
    }
    fleet.bench.compile("programs/keepers/lost_time.c", &["-shared", "-fPIC"]);
    set_lost_time(&fleet, Duration::ZERO);
    let clock =
        [("LD_PRELOAD", fleet.bench.path("lost_time")), ("LOST_TIME", fleet.bench.path("lost"))];
    let listen = format!("--listen={}", address_of_b(&fleet, SNAPSHOT));
    fleet.restart(&[A, C]);
    fleet.start_with(B, |command| command.arg(listen).envs(clock));
    fleet.wait_for(&[A, B, C]);
    (fleet, offset)
}

fn set_lost_time(fleet: &Fleet, lost: Duration) {
    File::create(fleet.bench.path("lost")).unwrap().set_len(lost.as_millis() as u64).unwrap();
}

fn start_later_machine(fleet: &Fleet, options: &[&str]) -> Process {
    let later =
        Process::start_group(binary("tidelock"), &fleet.bench.path("later.log"), |command| {
            command
                .args(["fleet", "keeper"])
                .args([fleet.local.plan(B), fleet.local.disk(B).with_extension("later")]);
            command.arg(format!("--listen={}", address_of_b(fleet, LATER))).args(options)
        });
    later.unwrap()
}

/// A is paused, and only it has the seeds 0..10.
fn assert_nothing_is_denied(fleet: &mut Fleet) {
    [B, C].into_iter().for_each(|keeper| fleet.resume(keeper));
    let answer = read(&fleet.client(Role::Reader).with_patience(Duration::from_secs(10)));
    assert!(answer.as_ref().ok().is_none_or(|seeds| seeds.len() == 10), "{answer:?}");
    fleet.resume(A);
    fleet.expect(&[B, C, A], 0..10);
}

/// memory-goes-back. The later machine joins as a new member of etcd, which C hears of.
#[test]
fn a_keeper_that_goes_back_with_its_memory_denies_nothing() {
    let (mut fleet, relay) = with_b_behind_a_relay();
    fleet.back_up(B, "later");
    fleet.pause(B);
    *relay.lock().unwrap() = LATER;
    let later = start_later_machine(&fleet, &[]);
    fleet.wait_for(&[B]);
    fleet.pause(C);
    fleet.commit(0..10);

    fleet.pause(A);
    drop(later);
    *relay.lock().unwrap() = SNAPSHOT;
    assert_nothing_is_denied(&mut fleet);
}

/// C hears nothing after the snapshot, so only the time that B has lost tells of it.
#[test]
fn nor_does_it_with_a_keeper_that_has_lagged_since_the_snapshot() {
    let (mut fleet, relay) = with_b_behind_a_relay();
    fleet.back_up(B, "later");
    [C, B].into_iter().for_each(|keeper| fleet.pause(keeper));
    *relay.lock().unwrap() = LATER;
    let later = start_later_machine(&fleet, &["--without", "c"]);
    fleet.wait_for(&[B]);
    let (going_on, writer) = (Instant::now(), fleet.client_of(B));
    commit(&writer, 0..10).unwrap();
    std::thread::sleep(Duration::from_secs(3));

    fleet.pause(A);
    drop(later);
    *relay.lock().unwrap() = SNAPSHOT;
    set_lost_time(&fleet, going_on.elapsed());
    assert_nothing_is_denied(&mut fleet);
}

#[test]
fn a_keeper_whose_machine_was_frozen_makes_a_majority_again_once_all_have_met() {
    let (mut fleet, _relay) = with_b_behind_a_relay();
    fleet.pause(B);
    fleet.commit(0..10);
    let frozen = Instant::now();
    std::thread::sleep(Duration::from_secs(3));
    set_lost_time(&fleet, frozen.elapsed());
    fleet.resume(B);
    for turn in 1..=10 {
        fleet.expect(&[A, B, C], 0..turn * 10);
        fleet.commit(turn * 10..turn * 10 + 10);
    }
    fleet.kill(A);
    fleet.expect(&[B, C], 0..110);
}
