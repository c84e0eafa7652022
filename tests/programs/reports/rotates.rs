//! Reads the old log that its first argument names, which has a panic of its own, and takes the steps that follow.

use std::io::Write;
use std::{env, fs, panic, thread};

fn main() {
    let old = fs::read_to_string(env::args().nth(1).unwrap()).unwrap_or_default();
    panic::set_hook(Box::new(|it| fs::write("log", format!("{it}\n")).unwrap()));
    for step in env::args().skip(2) {
        match step.as_str() {
            "copy" => fs::write("log.1", &old).unwrap(),
            "lines" => {
                let mut file = fs::File::create("log.1").unwrap();
                old.lines().for_each(|it| file.write_all(format!("old: {it}\n").as_bytes()).unwrap());
            }
            "check" if !old.contains(file!()) => return,
            "check" => {}
            _ => drop(thread::spawn(|| panic!("two leaders")).join()),
        }
    }
}
