//! Makes assertions of each kind through the Antithesis SDK. The argument says what it does wrong.

use std::thread::sleep;
use std::time::Duration;

use antithesis_sdk::prelude::*;
use serde_json::json;

fn main() {
    antithesis_init();
    let plan = std::env::args().nth(1).unwrap_or_default();
    sleep(Duration::from_secs(2));
    let balance = if plan == "overdraw" { -5 } else { 5 };
    assert_always!(balance >= 0, "the balance is never negative", &json!({ "balance": balance }));
    assert_sometimes!(random::get_random() % 2 == 0, "heads", &json!({}));
    match plan.as_str() {
        "stray" => assert_unreachable!("lost", &json!({})),
        "retry" => assert_reachable!("it retries", &json!({})),
        _ => {}
    }
    sleep(Duration::from_secs(2));
}
