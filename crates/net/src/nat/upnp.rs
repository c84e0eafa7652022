//! An Internet Gateway Device of UPnP, version 1: discovery by SSDP, its description, and the actions of
//! `WANIPConnection` that map ports. A host may ask only for ports that lead to itself.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::net::{Ipv4Addr, SocketAddrV4};

use tidelock_protocol::{Instant, Span};

use super::Nat;
use super::forwards::{Forward, Key};
use super::services::Asking;
use crate::wire::{TCP, UDP};

pub const SSDP_GROUP: Ipv4Addr = Ipv4Addr::new(239, 255, 255, 250);
pub const SSDP_PORT: u16 = 1900;
pub const CONTROL_PORT: u16 = 5000;

const URN: &str = "urn:schemas-upnp-org";
/// The devices, each inside the last, with the service that it has.
const DEVICES: [(&str, &str); 3] = [
    ("InternetGatewayDevice", "Layer3Forwarding"),
    ("WANDevice", "WANCommonInterfaceConfig"),
    ("WANConnectionDevice", "WANIPConnection"),
];
const UUID: &str = "uuid:74696465-6c6f-636b-0000-00000000000";

const VERSION: &str = "<specVersion><major>1</major><minor>0</minor></specVersion>";

const KEY: &str = "RemoteHost ExternalPort Protocol";
const DETAILS: &str = "InternalPort InternalClient Enabled PortMappingDescription LeaseDuration";
/// Each action, with the names of its arguments and of its results, all without their `New`.
const ACTIONS: [(&str, [&str; 2], [&str; 2]); 8] = [
    ("GetExternalIPAddress", ["", ""], ["ExternalIPAddress", ""]),
    ("GetStatusInfo", ["", ""], ["ConnectionStatus LastConnectionError Uptime", ""]),
    ("GetConnectionTypeInfo", ["", ""], ["ConnectionType PossibleConnectionTypes", ""]),
    ("GetNATRSIPStatus", ["", ""], ["RSIPAvailable NATEnabled", ""]),
    ("AddPortMapping", [KEY, DETAILS], ["", ""]),
    ("DeletePortMapping", [KEY, ""], ["", ""]),
    ("GetSpecificPortMappingEntry", [KEY, ""], [DETAILS, ""]),
    ("GetGenericPortMappingEntry", ["PortMappingIndex", ""], [KEY, DETAILS]),
];

/// An error's number and name.
type Refusal = (u16, &'static str);
const INVALID_ACTION: Refusal = (401, "Invalid Action");
const INVALID_ARGUMENTS: Refusal = (402, "Invalid Args");
const NOT_AUTHORIZED: Refusal = (606, "Action not authorized");
const INVALID_INDEX: Refusal = (713, "SpecifiedArrayIndexInvalid");
const NO_SUCH_ENTRY: Refusal = (714, "NoSuchEntryInArray");
const CONFLICT: Refusal = (718, "ConflictInMappingEntry");
const ONLY_ANY_REMOTE_HOST: Refusal = (726, "RemoteHostOnlySupportsWildcard");

fn names(lists: [&'static str; 2]) -> impl Iterator<Item = &'static str> {
    lists.into_iter().flat_map(str::split_whitespace)
}

fn header<'a>(head: &'a str, name: &str) -> Option<&'a str> {
    let mut fields = head.lines().filter_map(|line| line.split_once(':'));
    fields.find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value.trim())
}

/// The answers to a search, one for each thing that the NAT is and that is sought: UPnP's Device Architecture 1.0, 1.2.3.
/// `inner` is the NAT's address.
pub fn answer_search(request: &[u8], inner: Ipv4Addr) -> Vec<Vec<u8>> {
    let request = str::from_utf8(request).ok().filter(|text| text.starts_with("M-SEARCH "));
    let wanted = request.and_then(|request| header(request, "ST")).unwrap_or_default();
    let each = DEVICES.iter().enumerate().flat_map(|(depth, (device, service))| {
        [
            format!("{URN}:device:{device}:1"),
            format!("{URN}:service:{service}:1"),
            format!("{UUID}{depth}"),
        ]
        .map(|target| (depth, target))
    });
    let all = each.chain([(0, "upnp:rootdevice".into())]);
    let answer = |(depth, target): (usize, String)| {
        let name = if target.starts_with(UUID) {
            target.clone()
        } else {
            format!("{UUID}{depth}::{target}")
        };
        format!(
            "HTTP/1.1 200 OK\r\nCACHE-CONTROL: max-age=1800\r\nST: {target}\r\nUSN: {name}\r\nEXT:\r\n\
             SERVER: Linux/6.1 UPnP/1.0 Tidelock/1\r\nLOCATION: http://{inner}:{CONTROL_PORT}/root.xml\r\n\r\n"
        )
        .into()
    };
    all.filter(|(_, target)| target == wanted || wanted == "ssdp:all").map(answer).collect()
}

fn description() -> String {
    let devices = DEVICES.iter().enumerate().rev().fold(String::new(), |inner, (depth, (device, service))| {
        let inner = if inner.is_empty() { inner } else { format!("<deviceList>{inner}</deviceList>") };
        format!(
            "<device><deviceType>{URN}:device:{device}:1</deviceType><friendlyName>{device}</friendlyName>\
             <manufacturer>Tidelock</manufacturer><modelName>NAT</modelName><UDN>{UUID}{depth}</UDN>\
             <serviceList><service><serviceType>{URN}:service:{service}:1</serviceType>\
             <serviceId>urn:upnp-org:serviceId:{service}1</serviceId><SCPDURL>/actions.xml</SCPDURL>\
             <controlURL>/control</controlURL><eventSubURL>/events</eventSubURL></service></serviceList>{inner}</device>"
        )
    });
    format!(r#"<root xmlns="{URN}:device-1-0">{VERSION}{devices}</root>"#)
}

/// The state variable that gives an argument its type, and that type, as `WANIPConnection:1` has them.
fn variable_of(argument: &'static str) -> (&'static str, &'static str) {
    match argument {
        "Protocol" => ("PortMappingProtocol", "string"),
        "Enabled" => ("PortMappingEnabled", "boolean"),
        "LeaseDuration" => ("PortMappingLeaseDuration", "ui4"),
        "PortMappingIndex" => ("PortMappingNumberOfEntries", "ui2"),
        "ExternalPort" | "InternalPort" => (argument, "ui2"),
        "RSIPAvailable" | "NATEnabled" => (argument, "boolean"),
        "Uptime" => (argument, "ui4"),
        _ => (argument, "string"),
    }
}

/// The service's description: UPnP's Device Architecture 1.0, 2.3.
fn list_of_actions() -> String {
    let arguments = |lists, direction| -> String {
        let argument = |name| {
            format!(
                "<argument><name>New{name}</name><direction>{direction}</direction>\
                 <relatedStateVariable>{}</relatedStateVariable></argument>",
                variable_of(name).0
            )
        };
        names(lists).map(argument).collect()
    };
    let actions = ACTIONS.map(|(name, given, results)| {
        let all = arguments(given, "in") + &arguments(results, "out");
        format!("<action><name>{name}</name><argumentList>{all}</argumentList></action>")
    });
    let all =
        ACTIONS.into_iter().flat_map(|(_, given, results)| names(given).chain(names(results)));
    let variables = BTreeSet::from_iter(all.map(variable_of)).into_iter().map(|(name, kind)| {
        format!(r#"<stateVariable sendEvents="no"><name>{name}</name><dataType>{kind}</dataType></stateVariable>"#)
    });
    let (actions, variables) = (actions.concat(), String::from_iter(variables));
    format!(
        "<scpd xmlns=\"{URN}:service-1-0\">{VERSION}<actionList>{actions}</actionList>\
         <serviceStateTable>{variables}</serviceStateTable></scpd>"
    )
}

/// The text of the element `New` + `name`, still escaped.
fn argument<'a>(body: &'a str, name: &str) -> &'a str {
    let after_tag =
        body.split_once(&format!("<New{name}")).and_then(|(_, rest)| rest.split_once('>'));
    let text = after_tag
        .filter(|(tag, _)| !tag.ends_with('/'))
        .and_then(|(_, rest)| rest.split('<').next());
    text.unwrap_or_default().trim()
}

fn parsed<T: core::str::FromStr>(body: &str, name: &str) -> Result<T, Refusal> {
    argument(body, name).parse().map_err(|_| INVALID_ARGUMENTS)
}

fn key_in(body: &str) -> Result<Key, Refusal> {
    let protocol = match argument(body, "Protocol") {
        "TCP" => TCP,
        "UDP" => UDP,
        _ => return Err(INVALID_ARGUMENTS),
    };
    Ok((protocol, parsed(body, "ExternalPort")?))
}

fn details(now: Instant, forward: &Forward) -> Vec<String> {
    let left = if forward.expires == Instant::NEVER {
        0
    } else {
        (forward.expires - now).as_millis().div_ceil(1000)
    };
    let (port, address) = (forward.to.port().to_string(), forward.to.ip().to_string());
    [port, address, "1".into(), forward.description.clone(), left.to_string()].into()
}

impl Nat {
    /// Returns `None` until the request is whole. Any bytes at all are safe.
    pub(super) fn answer_upnp(&mut self, asking: &Asking) -> Option<String> {
        let request = String::from_utf8_lossy(asking.request);
        let (head, body) = request.split_once("\r\n\r\n")?;
        if header(head, "Content-Length").and_then(|length| length.parse().ok()) > Some(body.len())
        {
            return None;
        }
        let (status, content) = match Vec::from_iter(head.split(' ').take(2))[..] {
            ["GET", "/root.xml"] => ("200 OK", description()),
            ["GET", "/actions.xml"] => ("200 OK", list_of_actions()),
            ["POST", "/control"] => {
                self.control(asking, header(head, "SOAPAction").unwrap_or_default(), body)
            }
            _ => ("404 Not Found", String::from("<error/>")),
        };
        let content = format!("<?xml version=\"1.0\"?>\r\n{content}\r\n");
        Some(format!(
            "HTTP/1.1 {status}\r\nContent-Type: text/xml; charset=\"utf-8\"\r\nConnection: close\r\n\
             Content-Length: {}\r\n\r\n{content}",
            content.len()
        ))
    }

    fn control(&mut self, asking: &Asking, action: &str, body: &str) -> (&'static str, String) {
        let asked = action.trim_matches('"').rsplit('#').next();
        let known =
            ACTIONS.into_iter().find(|&(name, ..)| Some(name) == asked).ok_or(INVALID_ACTION);
        let done =
            known.and_then(|(name, _, results)| Ok((name, results, self.act(asking, name, body)?)));
        let (status, inner) = match done {
            Ok((name, results, values)) => {
                let each = names(results)
                    .zip(values)
                    .map(|(key, value)| format!("<New{key}>{value}</New{key}>"));
                let all: String = each.collect();
                (
                    "200 OK",
                    format!(
                        r#"<u:{name}Response xmlns:u="{URN}:service:WANIPConnection:1">{all}</u:{name}Response>"#
                    ),
                )
            }
            Err((number, name)) => {
                let fault = format!(
                    "<s:Fault><faultcode>s:Client</faultcode><faultstring>UPnPError</faultstring><detail>\
                     <UPnPError xmlns=\"{URN}:control-1-0\"><errorCode>{number}</errorCode>\
                     <errorDescription>{name}</errorDescription></UPnPError></detail></s:Fault>"
                );
                ("500 Internal Server Error", fault)
            }
        };
        let soap = "http://schemas.xmlsoap.org/soap";
        let envelope = format!(
            r#"<s:Envelope xmlns:s="{soap}/envelope/" s:encodingStyle="{soap}/encoding/">"#
        );
        (status, format!("{envelope}<s:Body>{inner}</s:Body></s:Envelope>"))
    }

    /// Returns the values of the action's results.
    fn act(
        &mut self,
        &Asking { now, client, .. }: &Asking,
        action: &str,
        body: &str,
    ) -> Result<Vec<String>, Refusal> {
        let (table, uptime) = (&mut self.table, self.services.uptime_seconds(now));
        Ok(match action {
            "GetExternalIPAddress" => [self.external.0.to_string()].into(),
            "GetStatusInfo" => ["Connected".into(), "ERROR_NONE".into(), uptime.to_string()].into(),
            "GetConnectionTypeInfo" => ["IP_Routed"; 2].map(String::from).into(),
            "GetNATRSIPStatus" => ["0", "1"].map(String::from).into(),
            "GetSpecificPortMappingEntry" => {
                details(now, table.forwards.get(now, key_in(body)?).ok_or(NO_SUCH_ENTRY)?)
            }
            "GetGenericPortMappingEntry" => {
                let entry = table.forwards.all(now).nth(parsed(body, "PortMappingIndex")?);
                let ((protocol, port), forward) = entry.ok_or(INVALID_INDEX)?;
                let key = [
                    String::new(),
                    port.to_string(),
                    (if protocol == TCP { "TCP" } else { "UDP" }).into(),
                ];
                [key.into(), details(now, forward)].concat()
            }
            "DeletePortMapping" => {
                let key = key_in(body)?;
                table.forwards.get(now, key).ok_or(NO_SUCH_ENTRY)?;
                let is_own = |other, forward: &Forward| other == key && *forward.to.ip() == client;
                table.forwards.delete(is_own).then(Vec::new).ok_or(NOT_AUTHORIZED)?
            }
            _ => {
                let (key, lease) =
                    (key_in(body)?, parsed::<u32>(body, "LeaseDuration").unwrap_or(0));
                let to = SocketAddrV4::new(
                    parsed(body, "InternalClient")?,
                    parsed(body, "InternalPort")?,
                );
                if !["", "*"].contains(&argument(body, "RemoteHost")) {
                    return Err(ONLY_ANY_REMOTE_HOST);
                } else if key.1 == 0 || to.port() == 0 {
                    return Err(INVALID_ARGUMENTS);
                } else if *to.ip() != client {
                    return Err(NOT_AUTHORIZED);
                } else if !table.is_free_for(now, key, to) {
                    return Err(CONFLICT);
                }
                if table.forwards.get(now, key).is_none_or(|old| !old.is_fixed) {
                    let expires = if lease == 0 {
                        Instant::NEVER
                    } else {
                        now + Span::from_secs(lease.into())
                    };
                    let description =
                        argument(body, "PortMappingDescription").chars().take(256).collect();
                    table
                        .forwards
                        .insert(key, Forward { to, expires, is_fixed: false, description });
                }
                Vec::new()
            }
        })
    }
}
