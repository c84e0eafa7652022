//! Text that a guest or a stranger wrote, made safe for a terminal.

use std::fmt::{self, Display, Write};

/// Shows a value with its control characters spelled out as Rust does, such as `\u{1b}`.
pub struct Escaped<T> {
    value: T,
    keeps_newlines: bool,
}

impl<T: Display> Escaped<T> {
    /// For a field within a line, which must not be able to begin another.
    pub fn field(value: T) -> Self {
        Self { value, keeps_newlines: false }
    }

    /// For a whole message, which may have several lines.
    pub fn lines(value: T) -> Self {
        Self { value, keeps_newlines: true }
    }
}

impl<T: Display> Display for Escaped<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for character in self.value.to_string().chars() {
            match character {
                '\n' if self.keeps_newlines => formatter.write_char('\n')?,
                _ if is_command(character) => character.escape_default().fmt(formatter)?,
                _ => formatter.write_char(character)?,
            }
        }
        Ok(())
    }
}

/// The C0 and C1 controls but for a tab, and Unicode's line breaks and changes of direction.
fn is_command(character: char) -> bool {
    character.is_control() && character != '\t'
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[test]
fn controls_are_spelled_out_and_other_text_is_kept() {
    let text = "é\t\"a\"\x1b]52\x07\r\u{9b}\u{202e}\nb";
    let escaped = "é\t\"a\"\\u{1b}]52\\u{7}\\r\\u{9b}\\u{202e}";
    assert_eq!(Escaped::field(text).to_string(), format!("{escaped}\\nb"));
    assert_eq!(Escaped::lines(text).to_string(), format!("{escaped}\nb"));
}
