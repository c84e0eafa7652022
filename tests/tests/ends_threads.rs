//! A defect that ends only a thread, a task or a request fails the run, though its process goes on.

use tidelock_tests::Bench;
use tidelock_tests::contract::Verdict::{Passed, Report};
use tidelock_tests::contract::{RUNS_ON, THREAD_ASSERTS, check, python, verdict, verdict_in};

#[test]
fn a_defect_that_ends_only_a_thread_does_not_pass() {
    let head = "import os, threading, time, traceback\n\
                def beside(code): threading.Thread(target=exec, args=[code]).start()\n";
    let says = |text: &str| format!("os.write(2, b{text:?}); time.sleep(99)");
    let cases = [
        ("beside('import time; time.sleep(99)'); assert False".into(), Report),
        ("beside('assert False'); time.sleep(99)".into(), Report),
        ("beside('assert False'); time.sleep(1); os.kill(os.getpid(), 9)".into(), Report),
        ("beside('assert False'); time.sleep(1); os.execlp('sleep', '', '99')".into(), Report),
        (says("\nthread 'worker' (7) panicked at src/a.rs:3:5:\ntwo leaders\n"), Report),
        (says("Exception in thread \"main\" java.lang.AssertionError\n"), Report),
        (says("a.c:3:5: runtime error: signed integer overflow\n"), Report),
        (says("SUMMARY: ThreadSanitizer: data race a.c:3 in f\n"), Report),
        (says("thread 'worker' is idle\n"), Passed),
        ("beside('raise ConnectionError'); time.sleep(99)".into(), Passed),
        ("beside('import time; time.sleep(99)'); raise ConnectionError".into(), Passed),
        (
            "beside('raise OSError'); time.sleep(1)\n\
             try: 1 + ''\nexcept TypeError: traceback.print_exc(); time.sleep(99)"
                .into(),
            Report,
        ),
    ];
    let commands = ["python3 /scenario/app.py", "python3 /scenario/app.py 2> /dev/null"];
    check(commands.into_iter().flat_map(|command| {
        cases.iter().map(move |(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, *expected)
        })
    }));
    for setting in
        ["allow: [{ program: python3, crash: true }]", "allow: [{ report: AssertionError }]"]
    {
        assert_eq!(verdict(commands[0], &format!("{head}{}", cases[1].0), setting), Passed);
    }
}

#[test]
fn a_threads_defect_is_not_hidden_by_the_status_with_which_its_process_leaves() {
    let script =
        format!("signal.signal(15, lambda *_: os._exit(143)); {THREAD_ASSERTS}; time.sleep(99)");
    let cases = [
        (RUNS_ON, "faults: [{ do: kill, signal: SIGTERM, at: 5s, for: 1s }]"),
        (RUNS_ON, "faults: [{ do: kill, signal: SIGABRT, at: 5s, for: 1s }]"),
        ("shutdown_time: 5s, expected_final_state: { exited: 143 }", ""),
    ];
    check(
        cases
            .map(|(entry, rest)| (format!("{entry} {rest}"), python(&script, entry, rest), Report)),
    );
    assert_eq!(python("assert False", "expected_final_state: { exited: 1 }", ""), Passed);
}

#[test]
fn a_defect_that_ends_only_a_task_or_a_request_does_not_pass() {
    let asyncio = |start| {
        format!(
            "import asyncio\nasync def task(): fail()\n\
             async def main(): {start}; await asyncio.sleep(1)\nasyncio.run(main())"
        )
    };
    let server = |kind| {
        format!(
            "from socketserver import *\nserver = {kind}(('127.0.0.1', 80), lambda *_: fail())\n\
             client = socket.create_connection(('127.0.0.1', 80)); server.handle_request()"
        )
    };
    let scripts = [
        asyncio("asyncio.create_task(task())"),
        asyncio("asyncio.get_running_loop().call_soon(fail)"),
        server("TCPServer"),
        server("ThreadingTCPServer"),
    ];
    check(scripts.iter().flat_map(|script| {
        [("AssertionError", Report), ("ConnectionError", Passed)].map(|(error, expected)| {
            let script = format!("def fail(): raise {error}\n{script}\ntime.sleep(99)");
            (script.clone(), python(&script, RUNS_ON, ""), expected)
        })
    }));
    let caught = "import ctypes; c = ctypes.CDLL(None); c.signal(6, c.pause)\n\
                  c.__assert_fail(b'term > 0', b'a.c', 3, b'f')";
    assert_eq!(python(caught, RUNS_ON, ""), Report);
}

#[test]
fn a_mistake_that_a_server_logs_is_a_report_though_it_runs_on() {
    let found = ["request", "event loop", "thread started by f"].map(|place| {
        let script = format!(
            "import logging\ntry: {{}}[1]\n\
             except Exception: logging.exception('Unhandled exception in {place}')\ntime.sleep(99)"
        );
        python(&script, RUNS_ON, "")
    });
    assert_eq!(found, [Report; 3]);
}

#[test]
fn a_defect_that_only_a_library_has_caught_is_no_pass() {
    let serve = |handler: &str| {
        format!(
            "import wsgiref.simple_server\ndef handle(request, respond):\n {handler}\n\
             server = wsgiref.simple_server.make_server('127.0.0.1', 80, handle)\n\
             client = socket.create_connection(('127.0.0.1', 80))\n\
             client.send(b'GET / HTTP/1.0\\r\\n\\r\\n'); server.serve_forever()"
        )
    };
    let job = |rest: &str| {
        format!(
            "import concurrent.futures, logging, multiprocessing, traceback\ndef work(*_): None.name\n\
             job = concurrent.futures.ThreadPoolExecutor().submit(work)\n{rest}\ntime.sleep(99)"
        )
    };
    let gathered = "from asyncio import *\nasync def fail(): work()\n\
                    async def main(): return await gather(wait_for(fail(), 5), return_exceptions=True)\n\
                    logging.error('a task', exc_info=run(main())[0])";
    let handled = "import traceback\n try: None.name\n except Exception: traceback.print_exc()\n \
                   respond('400 Bad', []); return []";
    let cases = [
        (serve("None.name"), Report),
        (serve("try: None.name\n finally: raise OSError()"), Report),
        (serve("raise ConnectionRefusedError()"), Passed),
        (serve(handled), Report),
        (job("job.add_done_callback(work)"), Report),
        (job("logging.basicConfig(filename='log'); job.add_done_callback(work)"), Report),
        (job("traceback.print_exception(job.exception())"), Report),
        (job(gathered), Report),
        (job("try: job.result()\nexcept Exception: logging.exception('a job')"), Report),
        (
            job(
                "try: multiprocessing.Pool(1).apply(work)\nexcept Exception: traceback.print_exc()",
            ),
            Report,
        ),
    ];
    check(cases.map(|(script, expected)| (script.clone(), python(&script, RUNS_ON, ""), expected)));
}

#[test]
fn a_library_that_catches_the_defect_of_a_program_with_no_file_hides_nothing() {
    check([("None.term", Report), ("open('missing')", Passed)].map(|(step, expected)| {
        let script = format!(
            "import concurrent.futures, time\nfuture = concurrent.futures.Future()\n\
             future.add_done_callback(lambda _: {step}); future.set_result(1); time.sleep(99)"
        );
        (step.into(), verdict("python3 -Sc \"$(cat /scenario/app.py)\"", &script, ""), expected)
    }));
    let script = "import concurrent.futures, time\nfuture = concurrent.futures.Future()\n\
                  class Done:\n def __call__(self, _): None.term\n\
                  future.add_done_callback(Done()); future.set_result(1); time.sleep(99)";
    let found = verdict("python3 -Sc 'exec(open(\"/scenario/app.py\").read())'", script, "");
    assert_eq!(found, Report);
}

#[test]
fn a_mistake_in_text_that_a_package_evaluates_is_a_report() {
    let package = "import dataclasses, time, traceback\n@dataclasses.dataclass(order=True)\n\
                   class Box: size: object\ndef main(text):\n try: eval(text)\n \
                   except Exception: traceback.print_exc()\n time.sleep(99)";
    let spawn = "import calc, multiprocessing\nif __name__ == '__main__':\n \
                 multiprocessing.get_context('spawn').Process(target=calc.main, args=['(lambda: 1/0)()']).start()";
    let texts = ["1/0", "Box(1) < Box(None)", "sum(1/0 for _ in [0])"];
    let inline = texts.map(|text| format!("-c 'import calc; calc.main({text:?})'"));
    check(["/scenario/app.py", &inline[0], &inline[1], &inline[2]].map(|arguments| {
        let bench = Bench::default();
        std::fs::create_dir(bench.path("site-packages")).unwrap();
        bench.write("site-packages/calc.py", package);
        bench.write("app.py", spawn);
        let command =
            format!("env A=__lt__.py PYTHONPATH=/scenario/site-packages python3 {arguments}");
        (arguments.into(), verdict_in(&bench, &command, ""), Report)
    }));
}

#[test]
fn a_handled_mistake_after_an_ignored_exception_is_a_report() {
    let cases = [("BrokenPipeError", Report), ("AssertionError", Report)];
    check(["", "-u"].into_iter().flat_map(|option| {
        cases.map(|(error, expected)| {
            let script = format!(
                "import logging, time\nclass A:\n def __del__(self): raise {error}\nA()\n\
                 try: {{}}[1]\nexcept KeyError: logging.exception('bad request')\ntime.sleep(99)"
            );
            let found = verdict(&format!("python3 {option} /scenario/app.py"), &script, "");
            (format!("{option} {error}"), found, expected)
        })
    }));
}

#[test]
fn a_threads_defect_is_not_buried_under_later_words() {
    let script = format!(
        "import os, threading, time; {THREAD_ASSERTS}; time.sleep(1)\n\
         for _ in range(99): os.write(2, b'busy\\n' * 999)\nexit(1)"
    );
    assert_eq!(verdict("python3 /scenario/app.py 2> log", &script, ""), Report);
}

#[test]
fn an_exception_that_ends_the_main_thread_does_not_pass_while_others_run_on() {
    let head = "import concurrent.futures, logging, os, signal, threading, time, traceback\n\
                def later(work): threading.Timer(3, work).start()\n\
                def fail(): raise ValueError('stale term')\n\
                threading.Thread(target=time.sleep, args=[99]).start()\n";
    let handled = "try: fail()\nexcept ValueError: traceback.print_exc()\n";
    let cases = [
        ("fail()".into(), Report),
        ("try: {}[1]\nexcept KeyError: fail()".into(), Report),
        ("raise ExceptionGroup('all', [ValueError('stale term')])".into(), Report),
        ("concurrent.futures.ThreadPoolExecutor().submit(time.sleep, 99); fail()".into(), Report),
        (
            "later(lambda: [logging.error('tick') for _ in range(300)]); time.sleep(3); fail()"
                .into(),
            Report,
        ),
        ("later(lambda: os._exit(0)); fail()".into(), Report),
        ("later(lambda: os.execlp('sleep', 'sleep', '99')); fail()".into(), Report),
        ("signal.signal(14, lambda *_: os._exit(0)); signal.alarm(3); fail()".into(), Report),
        ("try: fail()\nexcept ValueError: raise ConnectionError".into(), Passed),
        ("traceback.print_stack(); os.write(2, b'Status: up\\n')".into(), Passed),
        (format!("{handled}time.sleep(99)"), Passed),
        (
            format!("{handled}up = threading.Event(); later(up.set); up.wait(); time.sleep(99)"),
            Passed,
        ),
    ];
    let commands = ["python3 -u /scenario/app.py", "python3 -m app 2> /dev/null"];
    check(commands.into_iter().flat_map(|command| {
        cases.iter().map(move |(script, expected)| {
            let found = verdict(command, &format!("{head}{script}"), "");
            (format!("{command}: {script}"), found, *expected)
        })
    }));
    check(["crash", "kill"].map(|fault| {
        let faults = format!("faults: [{{ do: {fault}, at: 5s, for: 1s }}]");
        (fault.into(), python(&format!("{head}fail()"), RUNS_ON, &faults), Report)
    }));
}

#[test]
fn a_group_of_exceptions_has_its_member_in_the_signature_whatever_it_ends() {
    let head = "import asyncio, threading\nclass Stale(Exception): pass\n\
                async def fail(error): raise error\n\
                async def group(*works):\n async with asyncio.TaskGroup() as tasks:\n  \
                for work in works: tasks.create_task(work)\n";
    let scenario = "general: { stop_time: 5s }\n\
                    hosts: { db: { processes: [{ path: /usr/bin/python3, args: /scenario/app.py }] } }";
    for (members, reason) in [
        ("fail(ValueError('term'))", "ValueError: term"),
        ("fail(ConnectionError()), group(fail(Stale('vote')))", "Stale: vote"),
    ] {
        for start in ["main()", "threading.Thread(target=main).start()"] {
            let bench = Bench::default();
            bench.write(
                "app.py",
                format!("{head}def main(): asyncio.run(group({members}))\n{start}"),
            );
            bench.run(scenario, "run", "").expect(1);
            let signature = bench.json("run/manifest.json")["failures"][0]["signature"].to_string();
            assert!(signature.contains(&format!(": {reason}")), "{start}: {signature}");
        }
    }
}

#[test]
fn an_exception_that_ends_one_thread_after_another_has_one_signature() {
    let bench = Bench::default();
    let server = "import json, socket, socketserver, threading, time
class Handler(socketserver.BaseRequestHandler):
    def handle(self): json.loads('x')
server = socketserver.ThreadingTCPServer(('', 7000), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
for _ in range(80):
    socket.create_connection(('localhost', 7000)).close()
    time.sleep(0.5)";
    bench.write("app.py", server);
    let host = "{ processes: [{ path: python3, args: /scenario/app.py }] }";
    bench.write("s.yaml", format!("general: {{ stop_time: 60s }}\nhosts: {{ db: {host} }}"));
    let ended = bench.tidelock("run s.yaml --out run").expect(1).says("JSONDecodeError");
    let said = ended.stdout + &ended.stderr;
    assert_eq!(said.matches("failed: db at").count(), 1, "{said}");
    assert!(!said.contains("could not be decided"), "{said}");
}
