//! Tells the controls of gdb's line editing and TUI from those in a stranger's symbols, though they
//! come in one stream. Readline and curses look theirs up in the terminal's description, so gdb gets
//! a copy of that in which a secret mark stands before each control.

use std::fs;
use std::io;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use regex::{Captures, Regex};
use tidelock_untrusted::Escaped;

/// The first group is a mark, and the second what gdb's colours, line editing and TUI need. None of it
/// has a terminal answer, or touches its title, clipboard or keys.
static DRAWING: LazyLock<Regex> = LazyLock::new(|| {
    // Other modes lock the keyboard, or have the terminal type reports of its size or focus.
    let private = "(1|5|7|12|25|47|1000|1006|1034|104[789]|2004)";
    let modes = format!(r"(4|34|\?{private}(;{private})*)[hl]");
    let controls = format!(
        r"[\x07\x08\n\r\x0e\x0f]|\x1b(\[[0-9;:]*[@A-HJ-MPSTXZ`abdfmr]|\[{modes}|\[2[23];0;0t|[()][0B]|[78=>M]|\]104\x07)"
    );
    Regex::new(&format!("(\x1b_[0-9a-f]{{16}})?({controls})")).expect("it is well formed")
});
/// The start of such a sequence, whose rest has not been read yet.
static UNFINISHED: LazyLock<regex::bytes::Regex> = LazyLock::new(|| {
    let start = r"(\x1b_[0-9a-f]{16})?\x1b[\[\]()]?[0-9;:?]{0,64}\z|\x1b_[0-9a-f]{0,16}\z";
    regex::bytes::Regex::new(start).expect("it is well formed")
});
/// A control as `infocmp` writes it, in the first group, or something that only looks like one.
static DESCRIBED_CONTROL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(\\[Ebnr]|\\01[67]|\^[HJMNO])|\\.|%\^").expect("it is well formed")
});
/// What curses would send without looking it up.
const DEFAULT_MOUSE_SWITCH: &str = "\tXM=\\E[?1000%?%p1%{1}%=%th%el%;,\n";

pub struct Screen {
    mark: String,
}

impl Screen {
    /// Writes the description into `folder`, and has `gdb` use it.
    pub fn describe_to(gdb: &mut Command, folder: &Path) -> io::Result<Self> {
        let secret = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        let secret = format!("{secret:016x}");
        let describe = || {
            let mut infocmp = Command::new("infocmp");
            infocmp.args(["-1", "-x"]);
            infocmp
        };
        let (source, compiled) = (folder.join("terminal"), folder.join("terminfo"));
        let mut description = output_of(&mut describe())?;
        if !description.contains("\tXM=") {
            description += DEFAULT_MOUSE_SWITCH;
        }
        fs::write(&source, marked(&description, &secret))?;
        output_of(Command::new("tic").args(["-x", "-o"]).arg(&compiled).arg(source))?;
        if !output_of(describe().env("TERMINFO", &compiled))?.contains(&secret) {
            return Err(io::Error::other("TERMINFO is not heeded"));
        }
        gdb.env("TERMINFO", compiled);
        Ok(Self { mark: format!("\x1b_{secret}") })
    }

    /// Without a mark nothing takes the cursor back, or erases.
    pub fn harmless(&self, text: &str) -> String {
        // Curses gives these no room, so spelled out they would spill over other lines.
        let is_unseen = |it| matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        let spelled = |text: &str| {
            Escaped::lines(text.replace(&self.mark, "").replace(is_unseen, "")).to_string()
        };
        let (mut shown, mut end) = (String::new(), 0);
        for found in DRAWING.captures_iter(text) {
            let control = found.get(2).expect("it is not optional");
            shown += &spelled(&text[end..control.start()]);
            end = control.end();
            let is_marked = found.get(1).is_some_and(|it| it.as_str() == self.mark);
            let style = control.as_str().strip_prefix("\x1b[").and_then(|it| it.strip_suffix('m'));
            match (control.as_str(), style) {
                // The TUI turns a symbol's colours into its own, so here the mark proves nothing.
                (_, Some(style)) => shown += &legible(style),
                (control, _) if is_marked => shown += control,
                // Readline doesn't look these up.
                (control @ ("\x07" | "\x1b[?2004h" | "\x1b[?2004l"), _) => shown += control,
                ("\r", _) => {}
                ("\n", _) => shown += "\r\n",
                (control, _) => shown += &spelled(control),
            }
        }
        shown + &spelled(&text[end..])
    }
}

fn output_of(command: &mut Command) -> io::Result<String> {
    let name = command.get_program().to_string_lossy().into_owned();
    let failure = |why: &str| io::Error::other(format!("{name}: {}", why.trim()));
    let output = command.output().map_err(|error| failure(&error.to_string()))?;
    match output.status.success() {
        true => Ok(String::from_utf8_lossy(&output.stdout).into_owned()),
        false => Err(failure(&String::from_utf8_lossy(&output.stderr))),
    }
}

/// Capabilities that start with `k` are what the keys send.
fn marked(description: &str, secret: &str) -> String {
    let mark = |found: &Captures| match found.get(1) {
        Some(control) => format!(r"\E_{secret}{}", control.as_str()),
        None => found[0].to_owned(),
    };
    let line = |line: &str| match line.starts_with('\t') && !line.starts_with("\tk") {
        true => DESCRIBED_CONTROL.replace_all(line, mark).into_owned() + "\n",
        false => format!("{line}\n"),
    };
    description.lines().map(line).collect()
}

/// The control for a style, less all that could give text the colour of its background.
fn legible(style: &str) -> String {
    let (mut kept, mut parameters) = (Vec::new(), style.split(';'));
    while let Some(parameter) = parameters.next() {
        match parameter.parse::<u8>() {
            Ok(0..=4 | 7 | 22..=27 | 31..=36 | 39 | 49 | 91..=96) => kept.push(parameter),
            _ if parameter.is_empty() => kept.push(parameter),
            Ok(30 | 37 | 90 | 97) => kept.push("39"),
            // The rest are the arguments of a colour.
            Ok(38 | 48 | 58) => parameters.by_ref().for_each(drop),
            _ => {}
        }
    }
    if kept.is_empty() { String::new() } else { format!("\x1b[{}m", kept.join(";")) }
}

/// Without a character or a sequence that is cut short.
pub fn whole_length(bytes: &[u8]) -> usize {
    let cut = bytes.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len());
    UNFINISHED.find(bytes).map_or(bytes.len() - cut, |found| found.start())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARK: &str = "\x1b_0123456789abcdef";

    fn shown(bytes: &[u8]) -> String {
        Screen { mark: MARK.into() }.harmless(&String::from_utf8_lossy(bytes))
    }

    #[test]
    fn no_mode_locks_the_keyboard_or_makes_the_terminal_answer() {
        for mode in ["2h", "12l", "?2l", "?1004h", "?2048h", "?25;2031h"] {
            assert_eq!(shown(format!("{MARK}\x1b[{mode}").as_bytes()), format!("\\u001b[{mode}"));
        }
        let modes = format!("{MARK}\x1b[?12;25h{MARK}\x1b[4l");
        assert_eq!(shown(modes.as_bytes()), "\x1b[?12;25h\x1b[4l");
    }

    #[test]
    fn only_what_is_marked_moves_the_cursor_however_the_text_is_cut() {
        let text = format!(
            "é\x1b[31m\x1b]52;c;x\x07\x1b[6n\u{9b}\x1b[?2004h\r\n\
             a\r\x08\x1b[A\x1b_0000000000000000\x1b[A{MARK}\x1b[A{MARK}\r{MARK}\x08{MARK}\n"
        );
        for cut in 0..=text.len() {
            let (first, second) = text.as_bytes().split_at(whole_length(&text.as_bytes()[..cut]));
            assert_eq!(
                shown(first) + &shown(second),
                "é\x1b[31m\\u001b]52;c;x\x07\\u001b[6n\\u009b\x1b[?2004h\r\n\
                 a\\u0008\\u001b[A\\u001b_0000000000000000\\u001b[A\x1b[A\r\x08\n"
            );
        }
    }

    #[test]
    fn what_takes_no_room_in_curses_takes_none_on_the_screen() {
        assert_eq!(shown("a\u{202e}b\u{2066}".as_bytes()), "ab");
    }

    #[test]
    fn no_style_hides_text() {
        for style in ["8", "08", "41", "107", "38;5;0", "48;2;1;1;1", "38:5:0", "11", "264"] {
            assert_eq!(shown(format!("\x1b[{style}m{MARK}\x1b[{style}m").as_bytes()), "");
        }
        assert_eq!(shown(b"\x1b[m\x1b[01;34m\x1b[30;40;1m"), "\x1b[m\x1b[01;34m\x1b[39;1m");
    }

    #[test]
    fn keys_and_operators_get_no_mark() {
        let description = "x|^H,\n\tkbs=^H,\n\tcub1=^H,\n\tu=\\\\E%^M\\E[H\\r,\n";
        let expected = "x|^H,\n\tkbs=^H,\n\tcub1=\\E_1^H,\n\tu=\\\\E%^M\\E_1\\E[H\\E_1\\r,\n";
        assert_eq!(marked(description, "1"), expected);
    }
}
