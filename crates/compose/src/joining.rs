//! Puts services on one machine, where the volumes that they share are one. The first gives the host its name, its
//! image and its address. Each other becomes a container with its own, whose files lie below [`CONTAINERS`].

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use serde_json::{Value, json};
use tidelock_scenario::CONTAINERS;

use crate::images::Found;
use crate::omissions::Omissions;
use crate::tree::{self, Keys, Take};
use crate::{Error, Result};

const STARTED: &str = ":started";

/// `document` has each service as a host. Each of `groups` becomes one.
pub fn join_all(
    document: &mut Value,
    groups: &[Vec<String>],
    images: &Found,
    omissions: &mut Omissions,
) -> Result<()> {
    let mut named = BTreeSet::new();
    for name in groups.iter().flatten() {
        let host = &document["hosts"][name];
        let problem = if host.is_null() {
            "is no service"
        } else if !host["count"].is_null() {
            "has replicas, which keep their own links and power"
        } else if !named.insert(name) {
            "is named twice"
        } else {
            continue;
        };
        return Err(Error::new(format!("--join: `{name}` {problem}")));
    }
    for group in groups.iter().filter(|group| !group.is_empty()) {
        join(document, group, images, omissions)?;
    }
    Ok(())
}

fn join(
    document: &mut Value,
    group: &[String],
    images: &Found,
    omissions: &mut Omissions,
) -> Result<()> {
    let mut members = Vec::new();
    for (place, name) in group.iter().enumerate() {
        let address = if place > 0 { address_for(document, name) } else { String::new() };
        // Until it is taken out, it keeps later ones from that address.
        if place > 0 {
            document["hosts"][name]["ip_addr"] = json!(address);
        }
        let root = if place > 0 { format!("{CONTAINERS}/{name}") } else { String::new() };
        members.push(Member {
            name,
            root,
            address,
            keys: tree::mapping(document["hosts"][name].clone())?,
        });
    }
    let mut others = tree::mapping(document["hosts"].take())?;
    others.retain(|name, _| !group.contains(name));
    share_mounts(&mut members, &others, images);
    order_starts(&mut members);

    let mut machine = members[0].keys.clone();
    machine.extend([("files".into(), json!({})), ("processes".into(), json!([]))]);
    machine.remove("environment");
    let (mut machine, mut records) =
        (Value::from(machine), tree::list(document["dns"]["records"].take()));
    for mut member in members {
        if !member.root.is_empty() {
            member.become_tenant(document["dns"]["ipv6"] == true, &mut records, omissions)?;
        }
        for (setting, value) in member.keys.take_mapping("sysctls")? {
            machine["sysctls"][setting] = value;
        }
        for (path, file) in member.keys.take_mapping("files")? {
            machine["files"][format!("{}{path}", member.root)] = file;
        }
        let mut process = member.process().take();
        process["environment"] = member.keys.take("environment");
        process["container"]["name"] = json!(member.name);
        machine["processes"].as_array_mut().expect("it was made above").push(process);
    }
    others.insert(group[0].clone(), machine);
    let processes =
        others.values_mut().filter_map(|host| host["processes"].as_array_mut()).flatten();
    for word in processes.filter_map(|process| process["after"].as_array_mut()).flatten() {
        if let Some(text) = word
            .as_str()
            .filter(|text| group.iter().any(|name| name == text.trim_end_matches(STARTED)))
        {
            *word = json!(format!("{}/{text}", group[0]));
        }
    }
    (document["hosts"], document["dns"]["records"]) = (others.into(), records.into());
    let reason = format!(
        "they share the machine `{}`, so no link lies between them, and a power cut or a failing disk strikes all",
        group[0]
    );
    for name in group.iter().filter(|_| group.len() > 1) {
        omissions.add(name, "--join", &reason);
    }
    Ok(())
}

/// Returns the service's fixed address, or else the first that nobody has been given.
fn address_for(document: &Value, service: &str) -> String {
    let hosts = &document["hosts"];
    let first = document["general"]["first_address"].as_str().and_then(|text| text.parse().ok());
    let all = (first.unwrap_or(Ipv4Addr::UNSPECIFIED).to_bits()..).map(Ipv4Addr::from_bits);
    let text = hosts.to_string();
    let mut free =
        all.map(|address| address.to_string()).filter(|own| !text.contains(&format!("\"{own}\"")));
    hosts[service]["ip_addr"].as_str().map(String::from).or_else(|| free.next()).unwrap_or_default()
}

struct Member<'a> {
    name: &'a str,
    /// Where the host has its root. The first member's is empty.
    root: String,
    address: String,
    /// Those of its own host.
    keys: Keys,
}

impl Member<'_> {
    fn process(&mut self) -> &mut Value {
        &mut self.keys["processes"][0]
    }

    /// Moves to its container all that its host's keys said of it.
    fn become_tenant(
        &mut self,
        has_ipv6: bool,
        records: &mut Vec<Value>,
        omissions: &mut Omissions,
    ) -> Result<()> {
        let (name, address) = (self.name, self.address.clone());
        let hostname = self.keys.take_text("hostname")?.unwrap_or(name.into());
        let aliases = self
            .keys
            .take_texts("aliases")?
            .into_iter()
            .map(|alias| alias.replace("{index+1}", "1"));
        for alias in aliases.chain([name.into()]) {
            records.push(json!({ "name": alias, "type": "A", "value": address }));
            if let (true, Ok(own)) = (has_ipv6, address.parse()) {
                let value = tidelock_protocol::world::ipv6_for(own).to_string();
                records.push(json!({ "name": alias, "type": "AAAA", "value": value }));
            }
        }
        let reversed = Vec::from_iter(address.rsplit('.')).join(".") + ".in-addr.arpa";
        records.push(json!({ "name": reversed, "type": "PTR", "value": name }));
        if !self.keys.take("secondary_ip_addr").is_null() {
            omissions.add(
                name,
                "ipv4_address",
                "only a machine's first service has a second address",
            );
        }
        if self.keys["environment"]["HOSTNAME"] == "{name}" {
            self.keys["environment"]["HOSTNAME"] = json!(name);
        }
        let files = &mut self.keys["files"];
        let own_lines = "127.0.0.1 localhost\n::1 localhost\n{address} {name}\n";
        if let Some(text) =
            files.get("/etc/hosts").map_or(Some(own_lines), |file| file["text"].as_str())
        {
            let text = text.replacen("\n{address} {name}", &format!("\n{address} {hostname}"), 1);
            files["/etc/hosts"] =
                json!({ "text": text.replacen("\n{address} ", &format!("\n{address} "), 1) });
        }
        if files.get("/etc/hostname").is_none() {
            files["/etc/hostname"] = json!({ "text": format!("{hostname}\n") });
        }
        let (image, user, groups) =
            (self.keys.take("image"), self.keys.take("user"), self.keys.take("groups"));
        let root = self.root.clone();
        self.process()["user"] = user;
        let container = &mut self.process()["container"];
        container["machine"] =
            json!({ "image": image, "address": address, "hostname": hostname, "groups": groups });
        for path in container["nocopy"].as_array_mut().into_iter().flatten() {
            *path = json!(format!("{root}{}", path.as_str().unwrap_or_default()));
        }
        Ok(())
    }
}

/// Leaves one copy of each shared volume, and has the other members mount that, or a part of it.
fn share_mounts(members: &mut [Member<'_>], others: &Keys, images: &Found) {
    let shared = |file: &Value| file["shared"].as_str().map(String::from);
    let mut copies = Vec::new();
    for (place, member) in members.iter().enumerate() {
        let nocopy = tree::list(member.keys["processes"][0]["container"]["nocopy"].clone());
        for (path, file) in member.keys["files"].as_object().into_iter().flatten() {
            let fills = images[member.name].has_files_in(path) && !nocopy.contains(&json!(path));
            copies.extend(shared(file).map(|part| (part, !fills, place, path.clone())));
        }
    }
    // The widest comes first, and of those one whose image fills it.
    copies.sort();
    let mut kept = Vec::<(String, usize, String)>::new();
    for (part, _, place, path) in copies {
        let within = kept.iter().find_map(|(whole, owner, top)| {
            let rest =
                part.strip_prefix(whole).filter(|rest| rest.is_empty() || rest.starts_with('/'))?;
            Some(format!("{}{top}{rest}", members[*owner].root))
        });
        let Some(source) = within else {
            kept.push((part, place, path));
            continue;
        };
        members[place].keys["files"].as_object_mut().map(|files| files.remove(&path));
        members[place].process()["container"]["mounts"][&path] = json!(source);
    }
    let volume_of = |part: &str| part.split('/').next().map(String::from);
    let files = others.values().filter_map(|host| host["files"].as_object()).flat_map(Keys::values);
    let elsewhere = BTreeSet::from_iter(files.filter_map(shared).map(|part| volume_of(&part)));
    for (_, place, path) in kept.iter().filter(|(part, ..)| !elsewhere.contains(&volume_of(part))) {
        members[*place].keys["files"][path]["shared"] = Value::Null;
    }
}

/// On one host a process can wait only until another is ready. So one that need only follow another's start waits
/// for what that waits for, and a moment longer.
fn order_starts(members: &mut [Member<'_>]) {
    for place in 0..members.len() {
        let (mut pending, mut kept) =
            (tree::list(members[place].process()["after"].clone()), Vec::new());
        let mut followed = BTreeSet::new();
        while let Some(word) = pending.pop() {
            let name = word.as_str().and_then(|word| word.strip_suffix(STARTED));
            match members.iter().position(|other| Some(other.name) == name) {
                Some(other) if followed.insert(other) => {
                    pending.extend(tree::list(members[other].process()["after"].clone()))
                }
                Some(_) => {}
                None => kept.push(word),
            }
        }
        if !followed.is_empty() {
            let process = members[place].process();
            process["after"] = kept.into();
            process["container"]["creation_time"] =
                json!(format!("{}ms", 20 * (place + followed.len())));
        }
    }
}
