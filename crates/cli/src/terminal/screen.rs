//! Lets a guest draw on the user's terminal, but not set its title or clipboard, nor have it type anything
//! but a position. The guest may be a stranger's program.

use anstyle_parse::{Params, Parser, Perform};

/// The last bytes of the control sequences that move the cursor, erase, scroll, and set colours and modes.
const DRAWING_ACTIONS: &[u8] = b"@ABCDEFGHIJKLMPSTXZ`bdfhlmnr";

#[derive(Default)]
pub struct Screen(Parser);

impl Screen {
    /// A sequence may go on in the next call's `bytes`.
    pub fn harmless_part_of(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut kept = Kept(Vec::new());
        bytes.iter().for_each(|&byte| self.0.advance(&mut kept, byte));
        kept.0
    }
}

struct Kept(Vec<u8>);

impl Perform for Kept {
    fn print(&mut self, letter: char) {
        if !letter.is_control() {
            self.0.extend(letter.encode_utf8(&mut [0; 4]).bytes());
        }
    }

    fn execute(&mut self, byte: u8) {
        self.0.extend(b"\x07\x08\t\n\r".contains(&byte).then_some(byte));
    }

    fn csi_dispatch(&mut self, parameters: &Params, marks: &[u8], is_cut: bool, action: u8) {
        if matches!(marks, b"" | b"?") && !is_cut && DRAWING_ACTIONS.contains(&action) {
            let spell = |parts: &[u16]| Vec::from_iter(parts.iter().map(u16::to_string)).join(":");
            let parameters = Vec::from_iter(parameters.iter().map(spell)).join(";");
            self.0.extend([b"\x1b[", marks, parameters.as_bytes(), &[action]].concat());
        }
    }

    fn esc_dispatch(&mut self, marks: &[u8], _: bool, action: u8) {
        if marks.is_empty() && b"78=>DEM".contains(&action) || marks == b"(" {
            self.0.extend([b"\x1b", marks, &[action]].concat());
        }
    }
}

#[test]
fn drawing_passes_and_the_clipboard_and_title_do_not() {
    let text = "é\x1b[1;31mred\x1b]52;c;c2VjcmV0\x07\x1b[21t\x1bP$q\x1b\\\u{9d}\x05\x1b[?25l\r\n";
    let mut screen = Screen::default();
    let kept = Vec::from_iter(text.bytes().flat_map(|byte| screen.harmless_part_of(&[byte])));
    assert_eq!(kept, "é\x1b[1;31mred\x1b[?25l\r\n".as_bytes());
}
