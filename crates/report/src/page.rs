//! The page around the data.
//!
//! Guests choose much of the text in a report, so there are three fences: no `<` appears in the
//! data, the page's policy forbids turning strings into markup, and it forbids every request.

use serde::Serialize;
use tidelock_protocol::lower::exports::REPORT;

const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'; \
                      require-trusted-types-for 'script'; base-uri 'none'; form-action 'none'";

pub const STYLE: &str = include_str!("../assets/style.css");

/// `scripts` find `data` under that name.
pub fn page(data: &impl Serialize, scripts: &[&str]) -> String {
    let data = serde_json::to_string(data).expect("a report is plain data").replace('<', "\\u003c");
    let (common, scripts) = (include_str!("../assets/common.js"), scripts.concat());
    format!(
        r#"{REPORT}<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="{POLICY}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Tidelock</title>
<style>{STYLE}</style>
</head>
<body>
<noscript>This report is drawn by a script inside it.</noscript>
<script id="data" type="application/json">{data}</script>
<script>{common}{scripts}</script>
</body>
</html>
"#
    )
}
