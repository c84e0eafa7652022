//! Containers that share a host, each with an image and an address of its own.

use tidelock_protocol::world::container::Tenant;
use tidelock_protocol::world::{FileSource, PlannedFile};

use crate::document::container::{Container, Machine};
use crate::document::values::Address;
use crate::document::{Document, Host, Located, Process, Role};
use crate::error::Result;
use crate::files::plain;
use crate::is_dns_name;
use crate::places::image_in_lower_layer;

/// Where a host has its tenants' roots.
pub const CONTAINERS: &str = "/.containers";

fn parts_of(process: &Process) -> Option<(&Container, &Machine)> {
    let container = process.container.as_deref()?;
    Some((container, container.machine.as_ref()?))
}

pub fn machines(host: &Host) -> impl Iterator<Item = &Machine> {
    host.processes.iter().filter_map(parts_of).map(|(_, machine)| machine)
}

impl Host {
    /// Those that are written besides its `ip_addr`.
    pub fn further_addresses(&self) -> impl Iterator<Item = &Located<Address>> {
        self.secondary_ip_addr.iter().chain(machines(self).map(|machine| &machine.address))
    }
}

fn root_of(container: &Container) -> String {
    format!("{CONTAINERS}/{}", container.name.as_deref().unwrap_or_default())
}

pub fn check(document: &Document, host: &Host) -> Result<()> {
    let has_image = document.setting(host, |given| given.image).is_some();
    let is_plain = host.count.is_none() && host.role != Some(Role::Pod) && host.behind.is_none();
    let mut names = Vec::new();
    for (container, Machine { image, .. }) in host.processes.iter().filter_map(parts_of) {
        let name = container.name.as_deref().unwrap_or_default();
        let help = if !has_image || !is_plain || host.versions.is_some() {
            "give the host an `image`, and no `count`, `role`, `behind` or `versions`"
        } else if !is_dns_name(name) || names.contains(&name) {
            "give the container a `name` of its own, as in DNS"
        } else if names.len() == usize::from(u8::MAX) {
            "a host has room for 255"
        } else {
            names.push(name);
            continue;
        };
        return Err(image.mistake("this container can't have a `machine`", help));
    }
    Ok(())
}

/// Returns the roots of the `host`'s tenants.
pub fn roots(host: &Host) -> impl Iterator<Item = PlannedFile> {
    host.processes.iter().filter_map(parts_of).map(|(container, machine)| {
        plain(root_of(container), FileSource::Image(image_in_lower_layer(&machine.image)))
    })
}

/// `process` is one of the `host`'s own.
pub fn of(host: &Host, process: &Process) -> Option<Tenant> {
    let (container, machine) = parts_of(process)?;
    let number = machines(host).position(|other| std::ptr::eq(other, machine))? as u8 + 1;
    Some(Tenant {
        number,
        root: root_of(container),
        address: machine.address.0,
        hostname: machine.hostname.clone().or(container.name.clone())?,
        groups: machine.groups.clone(),
    })
}
