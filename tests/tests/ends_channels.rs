//! A program that tells of its exception in some way, and exits, fails the run for that exit. What it writes to a
//! file or to `/dev/log` is a report too. Sockets, mappings and packed data are never searched.

use std::process::Command;

use tidelock_tests::contract::Verdict::{self, End, Report};
use tidelock_tests::contract::{check, judge, verdict, verdict_in};
use tidelock_tests::{Bench, alone, binary, execute, root};

/// Runs each of the `ways` after Python has caught an exception, and then exits with 1.
fn check_senders(ways: &[(&str, Verdict)]) {
    let head = std::fs::read_to_string(root().join("tests/programs/reports/senders.py")).unwrap();
    check(ways.iter().flat_map(|&(way, if_buggy)| {
        [("AssertionError", if_buggy), ("ConnectionError", End)].map(|(error, expected)| {
            let script = format!(
                "{head}try: raise {error}\nexcept Exception:\n text = traceback.format_exc().encode()\n {way}\nexit(1)"
            );
            (format!("{error}: {way}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

/// Defines `old`, the traceback of another script's failed assertion.
const STRANGER: &str = "import json, logging, sys, traceback\ntry: assert False\n\
                        except Exception: old = traceback.format_exc().replace('app.py', 'other.py')\n";

#[test]
fn a_stack_is_found_in_a_vector_of_buffers() {
    let found = ["AssertionError", "ConnectionError"].map(|error| {
        let script = format!(
            "import os, traceback\ntry: raise {error}\nexcept Exception: text = traceback.format_exc()\n\
             os.writev(os.open('log', os.O_CREAT | os.O_WRONLY), [b'failed\\n', text.encode()]); exit(1)"
        );
        verdict("python3 /scenario/app.py", &script, "")
    });
    assert_eq!(found, [Report, End]);
}

#[test]
fn a_stack_is_a_report_at_an_offset_but_not_in_a_message() {
    let syslog = "log = logging.getLogger(); log.addHandler(logging.handlers.SysLogHandler(address))\n\
                  log.error(text.decode().strip()); log.error('leaving')";
    let ways = [
        ("os.pwrite(file, text, 9)", Report),
        ("os.pwritev(file, [b'failed\\n', text], 9)", Report),
        ("os.pwritev(file, [text], 9, os.RWF_DSYNC)", Report),
        (syslog, End),
        ("udp.sendmsg([b'<1', b'1>failed\\n', text[:9], text[9:]], [], 0, address)", End),
        ("client.sendall(b'%d <11>failed\\n%s' % (len(text) + 11, text))", End),
        ("udp.sendto(text, address)", End),
        ("client.sendall(text)", End),
        ("client.sendmsg([b'<fault>\\n', text])", End),
        ("server.accept()[0].sendall(text)", End),
    ];
    check(ways.into_iter().flat_map(|(way, if_buggy)| {
        [("AssertionError", if_buggy), ("ConnectionError", End)].map(|(error, expected)| {
            let script = format!(
                "import logging.handlers, os, socket, traceback\n\
                 file, address = os.open('log', os.O_CREAT | os.O_WRONLY), ('127.0.0.1', 514)\n\
                 udp, server = socket.socket(type=socket.SOCK_DGRAM), socket.create_server(('', 5000))\n\
                 client = socket.create_connection(('127.0.0.1', 5000))\n\
                 try: raise {error}\nexcept Exception: text = traceback.format_exc().encode()\n\
                 {way}; exit(1)"
            );
            (format!("{error}: {way}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn a_stack_is_a_report_through_a_ring_but_not_on_its_way_to_a_collector() {
    check_senders(&[
        ("log_to(logging.handlers.DatagramHandler('127.0.0.1', 9021))", End),
        ("log_to(logging.handlers.SocketHandler('127.0.0.1', 5000)); time.sleep(2)", End),
        ("client.send(json.dumps({'stack': text.decode(), 'level': 3}).encode())", End),
        ("client.send(b'\\0\\1\\xda' + text + b'\\xa1'); client.send(b'bye')", End),
        ("os.write(client.fileno(), b'\\0\\1' + text)", End),
        ("client.send(text); answer(b'ok'); client.recv(9)", End),
        (
            "udp.sendto(b'MESSAGE\\n' + struct.pack('Q', len(text)) + text, ('127.0.0.1', 1)); time.sleep(12)",
            End,
        ),
        ("aio(text)", Report),
        ("ring(WRITE, file, text)", Report),
        ("ring(WRITEV, file, text)", Report),
        ("ring(SEND, client.fileno(), text)", End),
    ]);
}

#[test]
fn a_program_that_sends_its_stack_packed_fails_for_its_exit() {
    check_senders(&[
        ("udp.sendto(zlib.compress(text), ('127.0.0.1', 12201))", End),
        ("gelf(zlib.compress(noise(500) + text))", End),
        ("client.send(zlib.compress(text)[2:-4])", End),
        ("client.send(b'\\0\\1' + zstd(noise(9) * 99 + text))", End),
        ("os.write(client.fileno(), post(gzip.compress(text)))", End),
        ("with gzip.GzipFile('name', 'w', 9, client.makefile('wb')) as it: it.write(text)", End),
        ("client.send(post(gzip.compress(sentrys_event())))", End),
        ("client.send(zlib.compress(text + bytes(20 << 20)))", End),
        ("client.send(zlib.compress(text + b'all is well\\n' * 40000))", End),
        ("client.send(zstd(text + b'all is well\\n' * 40000))", End),
        (
            "client.send(b'x\\x9c\\x1f\\x8b\\x08\\x1e(\\xb5/\\xfd' * 3000 + zlib.compress(text))",
            End,
        ),
        ("client.send(gzip.compress(text.replace(b'app.py', b'other.py')))", End),
        ("client.send(gzip.compress(sentrys_event().replace(b'app.py', b'other.py')))", End),
        ("client.send(gzip.compress(text)); select.select([client], [], [], 0.2)", End),
        ("peer.send(gzip.compress(text))", End),
    ]);
}

#[test]
fn so_does_one_that_serves_on_before_it_exits() {
    check_senders(&[
        ("client.send(text); answer(b'job'); client.recv(9); client.send(b'done')", End),
        ("client.send(text); answer(b''); client.recv(9)", End),
        ("client.send(text); select.select([client], [], [], 0.2)", End),
        ("client.send(text); client.settimeout(2); attempt(client.recv, 9)", End),
        ("client.send(text); attempt(socket.create_connection, ('127.0.0.1', 1))", End),
        ("client.send(text); time.sleep(12)", End),
        ("client.send(text); threading.Event().wait(5)", End),
    ]);
}

#[test]
fn a_stack_that_is_copied_from_a_spool_is_a_report() {
    let reads = "text = open('spool', 'rb').read().strip(b'\\0')";
    let ways = [
        "open('spool', 'wb').write(bytes(8) + text)",
        "spool = open('spool', 'wb', 0); [spool.write(bytes([it])) for it in text]",
        "spool = open('spool', 'wb'); [os.pwrite(spool.fileno(), text[at:at + 1], at) for at in range(len(text))[::-1]]",
        "spool = open('spool', 'w+b'); spool.truncate(4096); mmap.mmap(spool.fileno(), 0).write(text)",
        "os.wait() if os.fork() else [open('spool', 'wb').write(text), os._exit(0)]",
    ];
    let ways = ways.map(|way| format!("{way}; {reads}; os.write(file, text)"));
    check_senders(&ways.each_ref().map(|way| (way.as_str(), Report)));
}

#[test]
fn so_is_one_that_is_copied_after_a_power_cut() {
    let bench = Bench::default();
    let script = "import os, time, traceback\nif not os.path.exists('spool'):\n try: assert False\n \
                  except Exception: open('spool', 'wb', 0).write(bytes(8) + traceback.format_exc().encode())\n \
                  os.sync()\ntime.sleep(20)\nopen('log', 'wb', 0).write(open('spool', 'rb').read()[8:])\nos._exit(1)";
    bench.write("app.py", script);
    let process = "{ path: python3, args: -BS /scenario/app.py, restart: always, expected_final_state: running }";
    let scenario = format!(
        "general: {{ stop_time: 30s }}\nhosts: {{ db: {{ processes: [{process}] }} }}\n\
         faults: [{{ do: crash, at: 2s, for: 1s, hosts: db }}]"
    );
    assert_eq!(judge(&bench, &scenario), Report);
}

#[test]
fn another_scripts_traceback_is_a_report_with_or_without_a_new_one() {
    let batches = ["old + new", "f'ERROR {old}ERROR {new}'", "json.dumps([old, new])"];
    check(batches.iter().flat_map(|batch| {
        [("AssertionError", Report), ("ConnectionError", Report)].map(|(error, expected)| {
            let script = format!(
                "import json, traceback\ntry: raise {error}\nexcept Exception: new = traceback.format_exc()\n\
                 old = new.replace('app.py', 'other.py').replace('Connection', 'Assertion')\n\
                 open('log', 'wb', 0).write(({batch}).encode())\nexit(1)"
            );
            (script.clone(), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn it_is_one_beside_a_chain_or_a_group() {
    let ways = [
        ("try: raise OSError('it said:\\n' + old)\n except OSError: raise KIND", "new"),
        ("try: raise OSError('it said: ' + old)\n except OSError: raise KIND", "json.dumps(new)"),
        ("raise KIND from OSError(old)", "new"),
        ("raise KIND", "f'ERROR | {old}ERROR | {new}ERROR | {old}'"),
        ("raise ExceptionGroup('tasks', [KIND('a')])", "old + new"),
    ];
    check(ways.iter().flat_map(|(way, text)| {
        [("AssertionError", Report), ("ConnectionError", Report)].map(|(kind, expected)| {
            let way = way.replace("KIND", kind);
            let script = format!(
                "{STRANGER}try:\n {way}\nexcept Exception: new = traceback.format_exc()\n\
                 open('log', 'wb', 0).write(({text}).encode())\nexit(1)"
            );
            (format!("{way}: {text}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn it_is_one_in_the_message_of_an_exception() {
    let ways = [
        ("logging.exception('giving up')", "", Report),
        ("logging.basicConfig(stream=sys.stdout); logging.exception('giving up')", "", Report),
        (
            "logging.basicConfig(filename='log'); logging.exception('giving up')",
            "logs: [log]",
            Report,
        ),
        ("raise", "", Report),
    ];
    check(ways.iter().flat_map(|&(way, host, if_buggy)| {
        [("AssertionError", if_buggy), ("ConnectionError", Report)].map(|(kind, expected)| {
            let script = format!(
                "{STRANGER}try: raise {kind}('it said:\\n' + old)\nexcept Exception: {way}\nexit(1)"
            );
            (format!("{kind}: {way}"), verdict("python3 /scenario/app.py", &script, host), expected)
        })
    }));
}

#[test]
fn so_is_a_workers_traceback_that_an_exception_quotes() {
    check([("AssertionError", Report), ("OSError", End)].map(|(kind, expected)| {
        let script = format!(
            "import os, sys, traceback; sys.path += [os.getcwd()]; reader, writer = os.pipe()\n\
             os.system('echo raise {kind} > logic.py')\nif not os.fork():\n try: import logic\n \
             except Exception: os.write(writer, b'\\0' * 32 + traceback.format_exc().encode()); os._exit(0)\n\
             raise RuntimeError('the worker failed:\\n' + os.read(reader, 9999)[32:].decode())"
        );
        (kind.into(), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn a_stack_is_a_report_wherever_its_code_came_from() {
    let setups = [
        "zipfile.PyZipFile('lib.zip', 'w').writestr('logic.py', code); sys.path += [here + '/lib.zip']",
        "open('a', 'w').write(code); py_compile.compile('a', 'logic.pyc', '/build/logic.py'); sys.path += [here]",
        "os.system(f'echo {code} > logic.py'); sys.path += [here]; pool = futures.ProcessPoolExecutor(1)",
    ];
    check(setups.iter().flat_map(|setup| {
        [("AssertionError", Report), ("ConnectionError", End)].map(|(kind, expected)| {
            let script = format!(
                "import logging, os, py_compile, sys, zipfile; from concurrent import futures\n\
                 code, here, pool = 'raise {kind}', os.getcwd(), None; logging.basicConfig(filename='log')\n\
                 def job(): import logic\n{setup}\n\
                 try: pool.submit(job).result() if pool else job()\nexcept Exception: logging.exception('fatal')\nexit(1)"
            );
            (format!("{kind}: {setup}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn an_exception_that_is_only_sent_or_mapped_fails_for_its_exit() {
    let head = std::fs::read_to_string(root().join("tests/programs/reports/senders.py")).unwrap();
    let ways = [
        "client.send(text)",
        "os.ftruncate(file, 9999); mmap.mmap(os.open('log', 2), 0).write(text)",
    ];
    check(ways.into_iter().flat_map(|way| {
        [("AssertionError", End), ("OSError", End)].map(|(base, expected)| {
            let script = format!(
                "{head}class Lost({base}): pass\ntry: raise Lost\n\
                 except Exception: text = traceback.format_exc().encode()\n{way}\nexit(1)"
            );
            (format!("{base}: {way}"), verdict("python3 /scenario/app.py", &script, ""), expected)
        })
    }));
}

#[test]
fn a_program_that_logs_through_a_mapping_fails_for_its_exit() {
    let ways = [
        ("log = mapped(); log.write(stack); log.close(); os.rename('logs/log', 'old.log')", End),
        ("log = mapped(); os.rename('logs', 'moved'); log.write(stack)", End),
        ("mapped().write(stack); os.rename('logs/log', 'old.log'); mapped()", End),
        ("mapped().write(noise + stack + noise)", End),
        (
            "file = os.open('logs/log', os.O_CREAT | os.O_RDWR); os.ftruncate(file, 1 << 20)\n\
             mmap.mmap(file, 4096).write(stack); mapped()",
            End,
        ),
        ("mapped().write(b'all is well\\n' * 6000000 + stack)", End),
        ("mapped().write(noise + stack.replace(b'app.py', b'other.py') + noise)", End),
        (
            "log = mapped(); os.link('logs/log', 'new'); os.unlink('logs/log'); log.write(stack)",
            End,
        ),
        (
            "mapped().close(); os.link('logs/log', 'new'); os.unlink('logs/log')\n\
             mmap.mmap(os.open('new', os.O_RDWR), 0).write(stack)",
            End,
        ),
        (
            "if not os.fork(): mapped().write(noise + stack.replace(b'Assertion', b'Timeout')); os._exit(0)\n\
             os.wait(); mapped().write(noise * 2 + stack + noise)",
            End,
        ),
        (
            "lines = b''.join(b' served %d\\n' % it for it in range(6000))\n\
             if not os.fork(): open('logs/log', 'wb', 0).write(lines + b'\\n' + stack + lines); os._exit(0)\n\
             os.wait(); mmap.mmap(os.open('logs/log', os.O_RDWR), 0)",
            Report,
        ),
        // A database moves an old record.
        (
            "if not os.fork(): mapped().write(noise + stack + noise); os._exit(0)\n\
             os.wait(); mapped().write(noise * 2 + b'\\0 ' + stack + noise)",
            End,
        ),
    ];
    check(ways.map(|(way, expected)| {
        let script = format!(
            "import mmap, os, random, sys, traceback\nos.mkdir('logs'); noise = random.randbytes(1 << 20)\n\
             def mapped():\n file = os.open('logs/log', os.O_CREAT | os.O_RDWR)\n \
             os.ftruncate(file, 1 << 30); return mmap.mmap(file, 0)\n\
             try: assert False\nexcept Exception: stack = traceback.format_exc().encode()\n\
             {way}\nsys.exit(1)"
        );
        let found = verdict("python3 /scenario/app.py", &script, "");
        (way.into(), found, expected)
    }));
}

#[test]
fn a_stack_is_a_report_in_a_long_write_but_not_in_a_mapping_or_a_pipe() {
    let ways = [
        ("mmap.mmap(file, 0).write(stack)", End),
        ("mmap.mmap(file, 0).write(filler + stack + filler)", End),
        ("log = mmap.mmap(file, 0)\nif os.fork(): os.wait(); os._exit(1)\nlog.write(stack)", End),
        ("mmap.mmap(file, 0).write(stack.replace(b'app.py', b'other.py'))", End),
        ("mmap.mmap(file, 0).write(stack.replace(b'Assertion', b'Timeout'))", End),
        (
            "if os.fork(): os.wait(); mmap.mmap(file, 0)[0] = 84\nelse: os.write(file, stack); os._exit(0)",
            Report,
        ),
        ("os.write(file, stack + filler)", Report),
        ("os.write(file, filler[:32700] + stack + filler)", Report),
        ("os.write(file, filler + stack.replace(b'Assertion', b'Timeout') + filler)", End),
        ("os.writev(file, [filler, stack, filler])", Report),
        (
            "pipe = os.pipe2(os.O_NONBLOCK)[1]; import fcntl; fcntl.fcntl(pipe, 1031, 1 << 20)\n\
             os.write(pipe, filler + stack + filler)",
            End,
        ),
        ("os.writev(os.pipe2(os.O_NONBLOCK)[1], [filler, filler, stack])", End),
        ("os.write(file, stack.replace(b'\\n', b'#012'))", Report),
        ("import syslog; syslog.syslog(stack.decode().replace('\\n', '#012'))", Report),
    ];
    check(ways.map(|(way, expected)| {
        let script = format!(
            "import mmap, os, sys, traceback\nfiller = b'all is well\\n' * 9000\n\
             file = os.open('log', os.O_CREAT | os.O_RDWR); os.ftruncate(file, 1 << 30)\n\
             try: assert False\nexcept Exception: stack = traceback.format_exc().encode()\n\
             {way}\nsys.exit(1)"
        );
        (way.into(), verdict("python3 /scenario/app.py", &script, ""), expected)
    }));
}

#[test]
fn a_defect_that_needs_data_like_a_frame_is_no_old_copy() {
    let bench = Bench::default();
    let script = "import logging\nlogging.basicConfig(filename='log')\n\
                  try:\n assert '.go' not in open('/scenario/job').read()\n raise ConnectionError\n\
                  except Exception: logging.exception('failed')\nexit(1)";
    bench.write("app.py", script);
    bench.write("job", "main.go:12: unused");
    assert_eq!(verdict_in(&bench, "python3 /scenario/app.py", ""), Report);
}

#[test]
fn such_a_defect_is_no_old_copy_though_as_many_bytes_are_logged_without_it() {
    let bench = Bench::default();
    let script = "import logging\nlogging.basicConfig(filename='log')\n\
                  try: raise AssertionError() if '.go' in open('/scenario/job').read() else OSError('again')\n\
                  except Exception: logging.exception('failed')\nexit(1)";
    bench.write("app.py", script);
    bench.write("job", "main.go:12: unused");
    assert_eq!(verdict_in(&bench, "python3 /scenario/app.py", ""), Report);
}

#[test]
fn a_stack_in_a_reply_or_for_a_collector_is_no_report() {
    let sent_by = |socket: &str| {
        let bench = Bench::default();
        let script = format!(
            "const net = require('net'); const server = net.createServer(accepted => {{\n\
               try {{ new URL('?') }} catch (error) {{ {socket}.write(error.stack) }}\n\
             }}).listen(80)\n\
             const client = net.connect(80); setTimeout(() => process.exit(1), 1000)"
        );
        bench.write("app.js", script);
        verdict_in(&bench, "node /scenario/app.js", "")
    };
    assert_eq!(["accepted", "client"].map(sent_by), [End, End]);
}

#[test]
fn a_file_that_is_only_named_in_a_traceback_is_no_input() {
    let bench = Bench::default();
    bench.write("script", "stat /bin/ls; printf '  File \"%s\", line 1\\n' /bin/ls /bin/sleep");
    bench.run(&alone("sh", "/scenario/script"), "run", "").expect(0);
    let manifest = bench.json("run/manifest.json").to_string();
    assert!(manifest.contains("bin/ls\":{\"stat\"") && !manifest.contains("sleep"), "{manifest}");
}

#[test]
fn a_database_is_not_searched_whole_for_each_process_that_maps_a_page_of_it() {
    let bench = Bench::default();
    let script = "import mmap, os\nfile = os.open('db', os.O_CREAT | os.O_RDWR)\n\
                  os.write(file, b'\\1\\2\\3\\4\\0 a file that is locked\\0' * 2000000)\nfor _ in range(30):\n \
                  if not os.fork(): mmap.mmap(file, 4096)[0] = 1; os._exit(0)\n os.wait()\nos.unlink('db')";
    bench.write("app.py", script);
    let hosts = "{ db: { processes: [{ path: python3, args: /scenario/app.py }] } }";
    let scenario = format!("general: {{ stop_time: 30s }}\nhosts: {hosts}");
    bench.run(&scenario, "run", "").expect(0);
    assert!(bench.json("run/stats.json")["cpu_s"].as_f64().unwrap() < 10.0);
}

#[test]
fn text_that_a_call_cannot_move_is_not_searched_at_every_try() {
    let bench = Bench::with_program("offers");
    for way in ["terminal", "vectored", "blocking"] {
        bench.write("s.yaml", alone("./offers", way));
        // Each takes under a second of CPU time, and took over half a minute.
        let mut run = Command::new("prlimit");
        run.arg("--cpu=15").arg(binary("tidelock")).args(["run", "s.yaml", "--out", way]);
        execute(run.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE)))
            .expect(0);
    }
}

#[test]
fn a_file_is_searched_if_it_is_wide_text_but_not_if_it_is_binary() {
    check_senders(&[
        ("os.write(file, text.decode().encode('utf-16'))", Report),
        ("os.write(file, text.decode().strip().encode('utf-16-be'))", Report),
        ("os.write(file, b'a header\\n' + text.decode().encode('utf-32'))", Report),
        ("os.write(file, ('fine\\n' * 99).encode('utf-16') + text)", Report),
        ("os.write(file, ('всё идёт хорошо\\n' * 99 + text.decode()).encode('utf-16-le'))", Report),
        (
            "os.write(file, ('so far ' * 30000 + text.decode().split()[-1] + ': no').encode('utf-16'))",
            Report,
        ),
        ("os.write(file, b'\\x01' * 256 + b'\\n' + text)", End),
        ("os.write(file, bytes(16) + text.decode().encode('utf-16'))", End),
        ("os.write(file, b'\\x01\\x9f' * 128 + b'\\n' + text)", End),
    ]);
}
