// Pairs of different bugs of one kind: `pairs KIND a|b`.

fn require(holds: bool) {
    assert!(holds);
}

fn close_stream() {
    require(false);
}

fn drop_index() {
    require(false);
}

fn main() {
    let words = Vec::from_iter(std::env::args());
    let is_a = words[2] == "a";
    let why = if is_a { "the lease has run out" } else { "a record is missing" };
    match &*words[1] {
        "equal" => assert_eq!(why, "all is well"),
        "lines" => panic!("cannot go on\n\nCaused by:\n    {why}"),
        "flush" => panic!("invariants broken:\nthe cache is stale\n{why}\nso is the index"),
        "unwrap" if is_a => None::<u8>.map(drop).unwrap(),
        "unwrap" => None::<u8>.map(drop).unwrap(),
        _ => {
            // SAFETY: there is no other thread.
            unsafe { std::env::set_var("RUST_BACKTRACE", "1") };
            if is_a { close_stream() } else { drop_index() }
        }
    }
}
