//! Finds the volumes and binds that several containers have. Hosts share no disk, so each gets a copy that is marked
//! as `shared`, and a run stops by name if one misses a change of another's.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tidelock_scenario::escape_placeholders;

use crate::images::Found;
use crate::mounts::absolute_in_image;
use crate::omissions::Omissions;
use crate::project::{Project, Services};
use crate::tree::{self, Keys, Take};
use crate::{Error, Result};

/// Puts the volumes themselves in the place of each `volumes_from`. As with a link, their owner comes first.
pub fn inherit_volumes(services: &mut Services, images: &Found) -> Result<()> {
    Vec::from_iter(services.keys().cloned())
        .iter()
        .try_for_each(|name| inherit(name, services, images))
}

fn inherit(name: &str, services: &mut Services, images: &Found) -> Result<()> {
    let entries = services.get_mut(name).map(|keys| keys.take_texts("volumes_from"));
    for entry in entries.transpose()?.unwrap_or_default() {
        let (owner, mode) = entry.split_once(':').unwrap_or((&entry, ""));
        inherit(owner, services, images)?;
        let missing = || {
            Error::new(format!(
                "service `{name}` has `volumes_from` `{entry}`, which is no service"
            ))
        };
        let mut volumes = with_names(owner, services.get_mut(owner).ok_or_else(missing)?, images);
        volumes
            .iter_mut()
            .filter(|_| mode == "ro")
            .for_each(|volume| volume["read_only"] = json!("true"));
        if let Some(keys) = services.get_mut(name) {
            volumes.extend(tree::list(keys.take("volumes")));
            keys.insert("volumes".into(), volumes.into());
            let links = [keys.take_texts("links")?, vec![owner.into()]].concat();
            keys.insert("links".into(), links.into());
        }
    }
    Ok(())
}

/// Returns a service's volumes and those of its image, after giving a name to each that has none.
fn with_names(service: &str, keys: &mut Keys, images: &Found) -> Vec<Value> {
    let of_image = images[service].config.volumes.iter().flat_map(BTreeMap::keys);
    let of_image = of_image.map(|target| json!({ "type": "volume", "target": target }));
    let mut volumes = Vec::from_iter(of_image.chain(tree::list(keys.take("volumes"))));
    for (number, volume) in volumes.iter_mut().enumerate() {
        if volume["source"].is_null() && volume["type"] != "tmpfs" {
            volume["source"] = json!(format!("{service}#{number}"));
        }
    }
    keys.insert("volumes".into(), json!(volumes));
    volumes.retain(|volume| volume["type"] != "tmpfs");
    volumes
}

struct Mount<'a> {
    service: &'a str,
    source: String,
    /// Its key in the host's `files`.
    target: String,
    /// A real path, or a volume's name and a path in that.
    place: PathBuf,
    is_written: bool,
    /// It is a config or a secret.
    is_granted: bool,
    copies: u64,
}

/// `hosts` are the services as they were translated.
pub fn mark_shared(
    services: &Services,
    hosts: &mut Keys,
    (project, joined): (&Project, &[Vec<String>]),
    omissions: &mut Omissions,
) {
    let mut mounts = Vec::new();
    for (name, service) in services {
        let copies = hosts.get(name).map_or(0, |host| host["count"].as_u64().unwrap_or(1));
        let written = service["volumes"].as_array().into_iter().flatten().filter(|_| copies > 0);
        // Of two for one path, the later wins.
        let by_target =
            BTreeMap::from_iter(written.map(|volume| (volume["target"].as_str(), volume)));
        let of = |volume| Mount::of(name, volume, &project.volumes, copies);
        let own = Vec::from_iter(by_target.into_values().filter_map(of));
        // The other binds are configs and secrets.
        let files =
            hosts.get(name).and_then(|host| host["files"].as_object()).filter(|_| copies > 0);
        for (target, file) in files.into_iter().flatten() {
            if let Some(source) =
                file["bind"].as_str().filter(|_| own.iter().all(|it| it.target != *target))
            {
                mounts.push(Mount {
                    service: name,
                    source: source.into(),
                    target: target.clone(),
                    place: real(project.directory.join(source)),
                    is_written: false,
                    is_granted: true,
                    copies,
                });
            }
        }
        mounts.extend(own);
    }
    mounts.retain(|mount| hosts[mount.service]["files"].get(&mount.target).is_some());
    for mount in &mounts {
        let met = Vec::from_iter(mounts.iter().filter(|other| mount.meets(other)));
        if met.iter().all(|other| mount.is_grant_within(other) || other.is_grant_within(mount)) {
            if mount.is_granted && !met.is_empty() {
                hosts[mount.service]["files"][&mount.target]["watched"] = json!(true);
            }
            continue;
        }
        let around =
            mounts.iter().map(|other| &other.place).filter(|outer| mount.place.starts_with(outer));
        let above = around.min().and_then(|widest| widest.parent()).unwrap_or(Path::new(""));
        let part = mount.place.strip_prefix(above).unwrap_or(&mount.place).display();
        // Folders in different places may have one name.
        let number = mounts.iter().position(|other| other.place.parent() == Some(above));
        let name = if above.is_absolute() {
            format!("bind{}:{part}", number.unwrap_or(0))
        } else {
            part.to_string()
        };
        hosts[mount.service]["files"][&mount.target]["shared"] = json!(name);
        let has =
            |group: &[String], mount: &Mount<'_>| group.iter().any(|name| name == mount.service);
        if joined.iter().any(|group| has(group, mount) && met.iter().all(|other| has(group, other)))
        {
            continue;
        }
        let reason = format!(
            "each has its own copy of `{}`, so a run stops if one looks at what another has changed",
            mount.source
        );
        omissions.add(mount.service, "volumes", reason);
    }
}

/// Follows the links in a real path. A volume's name stays as it is.
fn real(place: PathBuf) -> PathBuf {
    place.is_absolute().then(|| place.canonicalize().ok()).flatten().unwrap_or(place)
}

impl<'a> Mount<'a> {
    fn of(service: &'a str, volume: &'a Value, volumes: &Keys, copies: u64) -> Option<Self> {
        let source = volume["source"].as_str()?;
        let definition = volumes.get(source).unwrap_or(&Value::Null);
        let device = definition["driver_opts"]["device"].as_str().filter(|it| it.starts_with('/'));
        let mut place = real(device.or(definition["name"].as_str()).unwrap_or(source).into());
        place.extend(volume["volume"]["subpath"].as_str());
        let target = escape_placeholders(&absolute_in_image(volume["target"].as_str()?));
        Some(Self {
            service,
            source: source.into(),
            target,
            place,
            is_written: volume["read_only"] != "true",
            is_granted: false,
            copies,
        })
    }

    /// Whether it is a config's or a secret's file, and the `other` a mount of the same container. A power cut takes less
    /// from a bind that is shared, so the file is only watched.
    fn is_grant_within(&self, other: &Self) -> bool {
        self.is_granted && self.place.is_file() && self.service == other.service && self.copies == 1
    }

    /// Whether a write through one of the two, or the files with which one's image fills a volume, would show in the other.
    fn meets(&self, other: &Self) -> bool {
        (self.copies > 1 || !std::ptr::eq(self, other))
            && (self.is_written
                || other.is_written
                || self.service != other.service && self.place.is_relative())
            && (self.place.starts_with(&other.place) || other.place.starts_with(&self.place))
    }
}
