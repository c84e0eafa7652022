//! Text that a guest or a stranger wrote, made safe for a terminal.
//!
//! Control characters are spelled out as in JSON, such as `\u001b`, so JSON stays what it was.

use std::fmt::{self, Display, Write as _};
use std::io::{self, Write};

/// Shows a value with its control characters spelled out.
pub struct Escaped<T> {
    value: T,
    newline: Newline,
}

enum Newline {
    SpelledOut,
    Indented,
    Kept,
}

impl<T: Display> Escaped<T> {
    /// For a field within a line, which must not be able to begin another.
    pub fn field(value: T) -> Self {
        Self { value, newline: Newline::SpelledOut }
    }

    /// For one message among others. Its further lines are indented, so none can pass for the next.
    pub fn message(value: T) -> Self {
        Self { value, newline: Newline::Indented }
    }

    /// For text whose lines are ours.
    pub fn lines(value: T) -> Self {
        Self { value, newline: Newline::Kept }
    }
}

impl<T: Display> Display for Escaped<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let text = self.value.to_string();
        let mut characters = text.chars().peekable();
        while let Some(character) = characters.next() {
            match (character, &self.newline) {
                ('\n', Newline::SpelledOut) => formatter.write_str("\\n")?,
                ('\n', Newline::Indented) if characters.peek().is_some_and(|&it| it != ' ') => {
                    formatter.write_str("\n  ")?;
                }
                _ if is_command(character) => write!(formatter, "\\u{:04x}", character as u32)?,
                _ => formatter.write_char(character)?,
            }
        }
        Ok(())
    }
}

/// Passes text on as [`Escaped::lines`] shows it. Each write must be of whole characters.
pub struct Escaping<W>(pub W);

impl<W: Write> Write for Escaping<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Without a branch this takes many bytes at a time, and a trace can be gigabytes.
        let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) | (byte == b'\n');
        if bytes.iter().fold(true, |so_far, &byte| so_far & is_plain(byte)) {
            return self.0.write(bytes);
        }
        let text = Escaped::lines(String::from_utf8_lossy(bytes)).to_string();
        self.0.write_all(text.as_bytes()).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// The C0 and C1 controls but for tab and newline, and Unicode's line breaks and changes of direction.
fn is_command(character: char) -> bool {
    character.is_control() && !matches!(character, '\t' | '\n')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[test]
fn controls_are_spelled_out_and_other_text_is_kept() {
    let text = "é\t\"a\"\x1b]52\x07\r\u{9b}\u{202e}\nb";
    let escaped = "é\t\"a\"\\u001b]52\\u0007\\u000d\\u009b\\u202e";
    assert_eq!(Escaped::field(text).to_string(), format!("{escaped}\\nb"));
    assert_eq!(Escaped::message(text).to_string(), format!("{escaped}\n  b"));
    let mut writer = Escaping(Vec::new());
    writer.write_all(text.as_bytes()).unwrap();
    assert_eq!(writer.0, format!("{escaped}\nb").as_bytes());
}
