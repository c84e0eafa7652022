//! Finds what a program has said in a datagram to syslog, so that its lines begin as it wrote them.

/// What follows the priority, and the header of RFC 3164 or RFC 5424 if there is one.
pub fn message(datagram: &[u8]) -> &[u8] {
    let Some(rest) = datagram.strip_prefix(b"<") else { return datagram };
    let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let Some(rest) = rest[digits..].strip_prefix(b">") else { return datagram };
    let message = match rest {
        // A time such as `Jan  1 00:00:00`, and then the program's tag.
        [_, _, _, b' ', _, _, b' ', _, _, b':', _, _, b':', _, _, b' ', tagged @ ..] => {
            after(tagged, b": ")
        }
        // The version, five fields, and then structured data or a dash.
        [b'1', b' ', fields @ ..] => fields
            .splitn(6, |&byte| byte == b' ')
            .nth(5)
            .and_then(|data| data.strip_prefix(b"- ").or_else(|| after(data, b"] "))),
        _ => None,
    };
    message.unwrap_or(rest)
}

fn after<'a>(text: &'a [u8], mark: &[u8]) -> Option<&'a [u8]> {
    text.windows(mark.len()).position(|part| part == mark).map(|at| &text[at + mark.len()..])
}
