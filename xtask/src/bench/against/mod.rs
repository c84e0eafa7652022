//! Times whole commands with this build and an older one, in turn, and servers natively too.

mod cases;
mod driftnets;
mod hunts;
mod relays;
mod stand;
mod translator;

use std::path::Path;

use anyhow::{Result, ensure};
use xshell::Shell;

use self::cases::Case;
use self::stand::{Build, Stand};
use super::samples::Spread;

/// These take about five minutes. The rest needs 32 processors, and most of an hour.
const DEFAULT_GROUPS: [&str; 3] = ["servers", "counted", "commands"];

/// Prints a row for each case whose name begins with one of `names`.
pub fn compare(
    shell: &Shell,
    [old, new]: [&Path; 2],
    names: &[String],
    rounds: usize,
) -> Result<()> {
    ensure!(rounds > 0, "a comparison needs a round");
    let cases = choose(names)?;
    let stand = Stand::prepare(shell, old, new)?;
    println!("| case | unit | older | this build | share of older | times native |");
    println!("|---|---|---|---|---|---|");
    let mut failed = Vec::new();
    for case in &cases {
        match row(&stand, case, rounds) {
            Ok(row) => println!("{row}"),
            Err(error) => {
                eprintln!("{} has failed: {error:#}", case.name);
                failed.push(case.name.as_str());
            }
        }
    }
    ensure!(failed.is_empty(), "the table lacks: {}", failed.join(", "));
    Ok(())
}

fn choose(names: &[String]) -> Result<Vec<Case>> {
    let names = if names.is_empty() { &DEFAULT_GROUPS.map(String::from)[..] } else { names };
    let mut cases = cases::all();
    for name in names {
        ensure!(
            cases.iter().any(|case| case.name.starts_with(name)),
            "no case begins with `{name}`. There are: {}",
            Vec::from_iter(cases.iter().map(|case| case.name.as_str())).join(" ")
        );
    }
    cases.retain(|case| names.iter().any(|name| case.name.starts_with(name)));
    Ok(cases)
}

fn row(stand: &Stand, case: &Case, rounds: usize) -> Result<String> {
    stand.set_up(case)?;
    let (mut old, mut new, mut native) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..rounds {
        old.push(stand.measure(case, Build::Old)?);
        new.push(stand.measure(case, Build::New)?);
        native.extend(case.native.map(|server| stand.native_cpu_s(server)).transpose()?);
    }
    let shares_of =
        |others: &[f64]| new.iter().zip(others).map(|(new, other)| new / other).collect();
    let (of_old, of_native) = (shares_of(&old), shares_of(&native));
    let cells = [old, new, of_old, of_native]
        .map(|values| Spread::of(values).map(|spread| spread.to_string()).unwrap_or_default());
    Ok(format!("| {} | {} | {} |", case.name, case.figure.unit(), cells.join(" | ")))
}

#[test]
fn cases_are_chosen_by_the_beginnings_of_their_names() {
    let names = |wanted: &[String]| {
        Vec::from_iter(choose(wanted).unwrap().into_iter().map(|case| case.name))
    };
    assert_eq!(names(&["main/sweep".into()]), ["main/sweep", "main/sweep-screened"]);
    assert!(names(&[]).contains(&"servers/java".into()));
    assert!(
        choose(&["server/java".into()])
            .is_err_and(|error| error.to_string().contains("servers/java"))
    );
}
