//! fail MODE: a thread fails in that way, and the program goes on.

fn main() {
    let work = || match std::env::args().nth(1).unwrap().as_str() {
        "index" => println!("{}", [0][std::env::args().count()]),
        "assert" => assert_eq!(1 + 1, 3, "two leaders"),
        _ => eprintln!("Error: {:?}", std::net::TcpStream::connect("127.0.0.1:9")),
    };
    std::thread::spawn(work).join().ok();
}
