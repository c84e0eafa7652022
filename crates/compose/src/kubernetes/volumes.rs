//! The mounts of a pod's containers, as the `files` of one host. Nothing here is ever a `bind`, so a
//! manifest reaches none of the user's files.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::{Value, json};

use super::environment::{self, downward, expand, only_entry, size_of_quantity, spell};
use super::objects::as_text;
use super::pod::Pod;
use super::workload::{Container, Role, Workload};
use super::{Report, claims};
use crate::mounts::{absolute_in_image, octal};
use crate::omissions::NEEDS_API_SERVER;
use crate::tree::{self, Keys, Take};
use crate::{Error, Result};

/// The kinds of volume whose files come from the manifests, and that no container can write.
const PROJECTED: [&str; 4] = ["configMap", "secret", "downwardAPI", "projected"];

/// The host has here those volumes whose paths are in the way of another container's.
const SPARE_HOMES: &str = "/.volumes";

#[derive(Clone, PartialEq)]
struct Mount {
    volume: String,
    /// The part of the volume that is mounted, as an absolute path.
    part: String,
    path: String,
}

fn is_projected(workload: &Workload, volume: &str) -> bool {
    workload
        .volumes
        .get(volume)
        .is_some_and(|source| PROJECTED.iter().any(|kind| source.get(kind).is_some()))
}

/// Returns where the container mounts volumes through which files could pass to or from another.
pub fn written_paths<'a>(container: &'a Container, workload: &Workload) -> Vec<&'a str> {
    let mounts = container.keys.get("volumeMounts").and_then(Value::as_array).into_iter().flatten();
    let written =
        mounts.filter(|mount| !is_projected(workload, mount["name"].as_str().unwrap_or_default()));
    written.filter_map(|mount| mount["mountPath"].as_str()).collect()
}

/// How one container's mounts differ from those of its host, by their paths.
pub struct Mounted {
    /// As the scenario spells them.
    pub without: Vec<String>,
    /// For each of its mounts that is no home, the host's path of those files.
    pub elsewhere: BTreeMap<String, String>,
    pub read_only: Vec<String>,
    /// The host's paths of the volumes that last only as long as the pod.
    pub pods_own: Vec<String>,
}

/// Returns the host's `files`, and what each container has of them, by its title.
pub fn lay_out(
    pod: &Pod<'_>,
    containers: &[&Container],
    report: &mut Report<'_>,
) -> Result<(Keys, BTreeMap<String, Mounted>)> {
    let (mut layout, mut containers) =
        (Layout { pod, report, files: Keys::new() }, containers.to_vec());
    containers.sort_by_key(|container| container.role != Role::Main);
    let uses =
        containers.iter().map(|container| layout.uses(container)).collect::<Result<Vec<_>>>()?;
    let mut homes = Homes::choose(&uses, pod);
    for Home { mount, files } in &mut homes.all {
        layout.mount(mount).map_err(|error| error.within(format!("volume `{}`", mount.volume)))?;
        *files = std::mem::take(&mut layout.files);
    }
    let titles = containers.iter().map(|container| container.title.clone());
    let mounted = titles.zip(uses.iter().map(|own| homes.seen_with(own))).collect();
    Ok((homes.all.into_iter().flat_map(|home| home.files).collect(), mounted))
}

/// A container's mount, and whether it is read-only.
type Use = (Mount, bool);

/// Where the host has a volume, or a part of one. Containers mount it from there.
struct Home {
    mount: Mount,
    /// Its entries of the host's `files`.
    files: Keys,
}

struct Homes<'a> {
    all: Vec<Home>,
    workload: &'a Workload,
}

impl<'a> Homes<'a> {
    /// Each volume's home is its widest mount, so that `logs` and faults name the paths that the programs do.
    /// `uses` has the mounts of each container, the main ones first.
    fn choose(uses: &[Vec<Use>], &Pod { workload, cluster, .. }: &Pod<'a>) -> Self {
        let mut mounts = Vec::from_iter(uses.iter().flatten().map(|(mount, _)| mount.clone()));
        mounts.sort_by_key(|mount| (is_projected(workload, &mount.volume), mount.part.len()));
        let mut homes = Self { all: Vec::new(), workload };
        for mut mount in mounts.clone() {
            // The parts of a volume with a size must be counted together.
            let is_split = cluster.claims.size_of(workload, &mount.volume).is_some()
                && mounts.iter().any(|it| {
                    it.volume == mount.volume && !Path::new(&it.part).starts_with(&mount.part)
                });
            let is_free = homes.all.iter().all(|Home { mount: other, .. }| {
                may_lie_in(&mount, other, uses) && may_lie_in(other, &mount, uses)
            });
            // All containers have the host's `/dev`, with whatever is mounted in it.
            let would_leak = Path::new(&mount.path).starts_with("/dev")
                && !uses.iter().all(|own| own.iter().any(|(other, _)| *other == mount));
            if homes.source_of(&mount).is_none() {
                if is_split {
                    mount.part = "/".into();
                }
                if !is_free || is_split || would_leak {
                    mount.path = format!("{SPARE_HOMES}/{}-{}", mount.volume, homes.all.len());
                }
                homes.all.push(Home { mount, files: Keys::new() });
            }
        }
        homes
    }

    /// Returns the home that has the files of `mount`, and their path on the host.
    fn source_of(&self, mount: &Mount) -> Option<(&Home, String)> {
        // Nobody writes a projected volume, so each part of one can be a copy.
        let is_copied = is_projected(self.workload, &mount.volume);
        let of_volume = self.all.iter().filter(|home| home.mount.volume == mount.volume);
        let mut fitting = of_volume.filter(|home| !is_copied || home.mount.part == mount.part);
        fitting
            .find_map(|home| Some((home, moved(&mount.part, &home.mount.part, &home.mount.path)?)))
    }

    fn seen_with(&self, uses: &[Use]) -> Mounted {
        let mounts = uses.iter().map(|(mount, _)| mount);
        let is_written = |mount: &Mount| {
            let mut written = uses
                .iter()
                .filter(|(own, is_read_only)| !is_read_only && own.volume == mount.volume);
            written.any(|(own, _)| {
                Path::new(&own.part).starts_with(&mount.part)
                    || Path::new(&mount.part).starts_with(&own.part)
            })
        };
        let from_elsewhere = |mount: &Mount| {
            let (home, source) = self.source_of(mount)?;
            let is_left_out = home.files.is_empty();
            (home.mount != *mount && !is_left_out).then(|| (mount.path.clone(), source))
        };
        let others = self.all.iter().filter(|home| mounts.clone().all(|own| *own != home.mount));
        let read_only = mounts.clone().filter(|mount| !is_written(mount));
        let pods_own = self.all.iter().filter(|Home { mount, files }| {
            let is_claim = claims::name_in(&self.workload.volumes[&mount.volume]).is_some();
            !files.is_empty() && !is_claim && !is_projected(self.workload, &mount.volume)
        });
        let mut pods_own = Vec::from_iter(pods_own.map(|home| home.mount.path.clone()));
        if self.all.iter().all(|home| home.mount.path != "/dev/shm") {
            pods_own.push("/dev/shm".into());
        }
        Mounted {
            pods_own,
            without: others.flat_map(|home| home.files.keys().cloned()).collect(),
            elsewhere: mounts.clone().filter_map(from_elsewhere).collect(),
            read_only: read_only.map(|mount| mount.path.clone()).collect(),
        }
    }
}

/// Whoever mounts a home gets the homes inside it too. That is right only if it has both as the host does.
fn may_lie_in(inner: &Mount, outer: &Mount, uses: &[Vec<Use>]) -> bool {
    let has_both_or_no_outer = |own: &Vec<Use>| {
        let mounts = own.iter().map(|(mount, _)| mount);
        let mut of_outer = mounts.clone().filter(|mount| mount.volume == outer.volume);
        of_outer.all(|mount| mount == outer && mounts.clone().any(|other| other == inner))
    };
    !Path::new(&inner.path).starts_with(&outer.path)
        || inner.path != outer.path && uses.iter().all(has_both_or_no_outer)
}

/// Returns where `path` comes to be if the directory `from` is moved `to`, unless it lies outside that.
fn moved(path: &str, from: &str, to: &str) -> Option<String> {
    Some(absolute_in_image(&format!("{to}/{}", Path::new(path).strip_prefix(from).ok()?.display())))
}

struct Layout<'a, 'r> {
    pod: &'a Pod<'a>,
    report: &'a mut Report<'r>,
    files: Keys,
}

impl Layout<'_, '_> {
    fn refuse(&mut self, mount: &Mount, reason: String) {
        self.report.refuse(&format!("{}/volumes/{}", self.pod.workload.host, mount.volume), reason);
    }

    fn omit(&mut self, mount: &Mount, reason: &str) {
        self.report.omissions.add(
            &self.pod.workload.host,
            &format!("volumes.{}", mount.volume),
            reason,
        );
    }

    fn uses(&mut self, container: &Container) -> Result<Vec<Use>> {
        let (Pod { workload, cluster, .. }, mut keys) = (self.pod, container.keys.clone());
        let variables = environment::variables(&mut keys, container, workload, cluster)?;
        let read = |mut written: Keys| {
            let expression = written.take_text("subPathExpr")?.filter(|part| !part.is_empty());
            let part =
                expression.map(|part| expand(&part, &variables)).or(written.take_text("subPath")?);
            let mount = Mount {
                volume: written.take_required("name")?,
                part: absolute_in_image(&part.unwrap_or_default()),
                path: absolute_in_image(&written.take_required("mountPath")?),
            };
            let missing = || Error::new(format!("it has no volume `{}`", mount.volume));
            let source = workload.volumes.get(&mount.volume).ok_or_else(missing)?;
            let is_read_only = written.take_flag("readOnly")? == Some(true)
                || source["persistentVolumeClaim"]["readOnly"] == "true"
                || is_projected(workload, &mount.volume);
            self.report.omissions.used_leftovers(&container.title, "volumeMounts.", written);
            Ok((mount, is_read_only))
        };
        keys.take_mappings("volumeMounts")?.into_iter().map(read).collect()
    }

    fn owner(&self) -> String {
        format!("0:{}", self.pod.fs_group.unwrap_or(0))
    }

    fn add_directory(&mut self, path: &str, kind: &str, mode: &str) -> Result<()> {
        let mode = format!("{}{mode}", if self.pod.fs_group.is_some() { "2" } else { "" });
        self.files
            .insert(spell(path)?, json!({ "type": kind, "mode": mode, "owner": self.owner() }));
        Ok(())
    }

    fn mount(&mut self, mount: &Mount) -> Result<()> {
        let source = tree::mapping(self.pod.workload.volumes[&mount.volume].clone())?;
        let (kind, mut settings) =
            if source.is_empty() { ("emptyDir".into(), source) } else { only_entry(source)? };
        let is_in_memory = kind == "emptyDir" && settings.take("medium") == "Memory";
        match kind.as_str() {
            kind if PROJECTED.contains(&kind) => return self.project(mount, kind, settings),
            "emptyDir" => {
                settings.remove("sizeLimit");
                self.report.omissions.used_leftovers(
                    &self.pod.workload.host,
                    "emptyDir.",
                    settings,
                );
            }
            "ephemeral" => {}
            "persistentVolumeClaim" => {
                let claim = settings.take_required("claimName")?;
                if self.pods_with_claim(&claim) > 1 {
                    self.refuse(
                        mount,
                        format!("several pods have the claim `{claim}`, and hosts share no files"),
                    );
                    return Ok(());
                }
            }
            other => {
                self.refuse(
                    mount,
                    format!("a volume of the kind `{other}` has files from outside the simulation"),
                );
                return Ok(());
            }
        }
        self.add_directory(&mount.path, if is_in_memory { "tmpfs" } else { "volume" }, "777")?;
        let size = self.pod.cluster.claims.size_of(self.pod.workload, &mount.volume);
        self.files[&spell(&mount.path)?]["size"] = json!(size_of_quantity(size)?);
        Ok(())
    }

    fn pods_with_claim(&self, claim: &str) -> u64 {
        let has_claim = |workload: &&Workload| {
            workload.namespace == self.pod.workload.namespace
                && workload.volumes.values().any(|source| claims::name_in(source) == Some(claim))
        };
        self.pod
            .cluster
            .workloads
            .iter()
            .filter(has_claim)
            .map(|workload| u64::from(workload.count))
            .sum()
    }

    fn project(&mut self, mount: &Mount, kind: &str, mut settings: Keys) -> Result<()> {
        let default_mode = settings.take_text("defaultMode")?.unwrap_or("0644".into());
        let sources = match kind {
            "projected" => settings
                .take_mappings("sources")?
                .into_iter()
                .map(only_entry)
                .collect::<Result<_>>()?,
            _ => vec![(kind.into(), settings)],
        };
        // A tmpfs hides what the image has there. A single file takes its place.
        self.add_directory(&mount.path, "tmpfs", "755")?;
        for (kind, source) in sources {
            for (mut item, contents) in self.items(mount, &kind, source)? {
                let path = absolute_in_image(&item.take_required("path")?);
                let Ok(way) = Path::new(&path).strip_prefix(&mount.part) else { continue };
                let Some(text) = as_text(&contents) else {
                    self.refuse(
                        mount,
                        format!("its file {path} is no text; give the host a `bind` for that one"),
                    );
                    continue;
                };
                let mode = item.take_text("mode")?.unwrap_or(default_mode.clone());
                let bits = u32::from_str_radix(octal(&mode).trim_start_matches("0o"), 8);
                let bits = bits.map_err(|_| Error::new(format!("`{mode}` is no mode")))?;
                let mode = format!("{:o}", bits & 0o777 | self.pod.fs_group.map_or(0, |_| 0o440));
                let place =
                    spell(&absolute_in_image(&format!("{}/{}", mount.path, way.display())))?;
                self.files.insert(
                    place,
                    json!({ "text": spell(&text)?, "mode": mode, "owner": self.owner() }),
                );
            }
        }
        Ok(())
    }

    /// Returns each file of one source: its `path` and `mode`, and its contents.
    fn items(
        &mut self,
        mount: &Mount,
        kind: &str,
        mut source: Keys,
    ) -> Result<Vec<(Keys, Vec<u8>)>> {
        let (Pod { workload, cluster, .. }, mut items) = (self.pod, source.take_mappings("items")?);
        let store = match kind {
            "configMap" => "ConfigMap",
            "secret" => "Secret",
            "downwardAPI" => {
                let file = |item: Keys| {
                    Ok((item.clone(), downward(item, workload.main(), workload)?.into_bytes()))
                };
                return items.into_iter().map(file).collect();
            }
            _ => {
                self.omit(mount, NEEDS_API_SERVER);
                return Ok(Vec::new());
            }
        };
        let keys =
            items.iter_mut().map(|item| item.take_required("key")).collect::<Result<Vec<_>>>()?;
        let entries = cluster.stores.entries(store, workload, &mut source, &keys)?;
        if items.is_empty() {
            let file =
                |(key, bytes)| (Keys::from_iter([("path".into(), Value::String(key))]), bytes);
            return Ok(entries.into_iter().map(file).collect());
        }
        Ok(items
            .into_iter()
            .zip(keys)
            .filter_map(|(item, key)| Some((item, entries.get(&key)?.clone())))
            .collect())
    }
}
