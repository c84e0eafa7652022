//! A fleet's status as a live page. It has no login, so it is only on loopback, and it can change nothing.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::time::Duration;

use tidelock_fleet::{Client, Plan};
use tidelock_report::STYLE;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::status::Overview;
use super::{bad_input, gauges};
use crate::error::{Exit, Result};
use crate::output::conclude;
use crate::sweeping::metrics::{Request, Response, accept};

const REFRESH_PERIOD: Duration = Duration::from_secs(2);
/// Users and workers choose much of the text, so the page may turn no string into markup, and ask nobody else.
const POLICY: &str = "default-src 'none'; connect-src 'self'; style-src 'unsafe-inline'; \
    script-src 'unsafe-inline'; require-trusted-types-for 'script'; base-uri 'none'; form-action 'none'";

pub async fn serve(plan: &Plan, port: u16) -> Result<Infallible> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener = listener
        .map_err(|error| bad_input(format_args!("can't listen on port {port}: {error}")))?;
    let (client, address) = (Client::new(plan).map_err(bad_input)?, listener.local_addr()?);
    let (mut overview, mut asked_at) = (Overview::of(plan).await?, Instant::now());
    let (sender, status) = watch::channel(serde_json::json!(overview).to_string());
    tokio::spawn(accept(listener, move |request| answer(&request, &status.borrow())));
    conclude(Exit::Passed, format_args!("http://{address}/"))?;
    loop {
        sleep(REFRESH_PERIOD).await;
        if asked_at.elapsed() < gauges::PERIOD {
            overview.refresh(plan, &client).await;
        } else {
            (overview, asked_at) = (Overview::of(plan).await?, Instant::now());
        }
        sender.send_replace(serde_json::json!(overview).to_string());
    }
}

fn answer(request: &Request, status: &str) -> Response {
    let refusal =
        |status| Response { status, content_type: "text/plain", body: format!("{status}\n") };
    let found = |content_type, body| Response { status: "200 OK", content_type, body };
    // Any site can make a name of its own lead to loopback, and could then read the answer.
    let host = request.host.rsplit_once(':').map_or(&*request.host, |(host, _port)| host);
    if !["127.0.0.1", "localhost", "[::1]"].contains(&host) {
        return refusal("403 Forbidden");
    }
    match (&*request.method, &*request.path) {
        ("GET", "/") => found("text/html; charset=utf-8", page()),
        ("GET", "/status.json") => found("application/json", status.into()),
        ("GET", _) => refusal("404 Not Found"),
        _ => refusal("405 Method Not Allowed"),
    }
}

fn page() -> String {
    let script = include_str!("page.js");
    format!(
        r#"<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="{POLICY}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Tidelock's fleet</title>
<style>{STYLE} main.stale {{ opacity: 0.4; }} progress {{ margin-right: 8px; }}</style>
</head>
<body>
<noscript>This page is drawn by a script. /status.json has its data.</noscript>
<p id="contact" class="failed" role="alert"></p>
<main></main>
<script>{script}</script>
</body>
</html>
"#
    )
}
