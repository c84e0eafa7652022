//! Reports its panics through the hook that the first argument names. Then it fails an assertion, or
//! copies another program's reports and meets a refused connection.

use std::io::Write;
use std::time::Duration;
use std::{env, fs, panic, sync, thread};

fn main() {
    let [_, hook, place, end] = &Vec::from_iter(env::args())[..] else { return };
    let (hook, is_buggy) = (hook.clone(), end == "buggy");
    let (logger, lines) = sync::mpsc::channel::<String>();
    thread::spawn(move || lines.iter().for_each(|it| fs::write("log", it).unwrap()));
    panic::set_hook(Box::new(move |it| match hook.as_str() {
        "whole" => fs::write("log", format!("[ERROR] {it}\n")).unwrap(),
        "pieces" => writeln!(fs::File::create("log").unwrap(), "{it}").unwrap(),
        "json" => fs::write("log", format!("{{\"text\":{:?}}}\n", it.to_string())).unwrap(),
        "stdout" => println!("{it}"),
        "stderr" => eprintln!("fatal: {it}"),
        "log-panics" => {
            let (text, at) = (it.payload().downcast_ref::<String>(), it.location().unwrap());
            let line = format!("panicked at '{}': {}:{}\n", text.unwrap(), at.file(), at.line());
            fs::write("log", line).unwrap();
        }
        _ => {
            logger.send(format!("INFO up\nERROR {it}\n")).unwrap();
            thread::sleep(Duration::from_secs(1));
        }
    }));
    let serve = move || {
        assert_eq!(is_buggy, false);
        let old = fs::read_to_string("/scenario/old.log").unwrap();
        fs::write("copy", old.replace("src/old.rs", file!())).unwrap();
        std::net::TcpStream::connect("127.0.0.1:1").unwrap();
    };
    if place == "thread" {
        thread::spawn(serve);
    } else {
        serve();
    }
    thread::sleep(Duration::from_secs(99));
}
