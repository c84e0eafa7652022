//! What the engine does for a Compose service besides running its command: its hooks, its init, its privileges and its limits.

use serde_json::{Value, json};
use tidelock_scenario::escape_placeholders;

use crate::omissions::NO_PROFILES;
use crate::privileges::{Runtime, capabilities};
use crate::service::Translator;
use crate::tree::{Keys, Take};
use crate::{Error, Result};

/// The default period of a limit on processors.
pub const CPU_PERIOD_US: u64 = 100_000;

impl Translator<'_> {
    /// Adds to `container`, which runs as the user `uid`.
    pub(crate) fn add_settings(
        &mut self,
        container: &mut Value,
        deploy: &mut Keys,
        uid: u32,
    ) -> Result<()> {
        let has_init = self.keys.take_flag("init")? == Some(true);
        container["pid_1"] = json!((!has_init && !self.keys.contains_key("pid")).then_some(true));
        container["memory_limit"] =
            json!(size(self.limit(deploy, "memory", "mem_limit")?.as_deref())?);
        let pids = self.limit(deploy, "pids", "pids_limit")?.map(|text| text.parse::<i32>());
        let pids = pids.transpose().map_err(|cause| Error::new(cause).within("pids_limit"))?;
        container["pids_limit"] = json!(pids.filter(|&most| most > 0));
        container["cpu_max"] = json!(self.cpu_max(deploy)?);
        self.add_privileges(container)?;
        for kind in ["post_start", "pre_stop"] {
            for hook in self.keys.take_mappings(kind)? {
                let probe = match self.hook_command(hook, uid) {
                    Ok(words) => json!({ "type": kind, "run": words }),
                    Err(error) if kind == "pre_stop" => {
                        self.omissions.stop_hook(self.name, kind, &error.to_string())
                    }
                    Err(error) => return Err(error.within(kind)),
                };
                container["probes"]
                    .as_array_mut()
                    .into_iter()
                    .for_each(|all| all.push(probe.clone()));
            }
        }
        Ok(())
    }

    fn add_privileges(&mut self, container: &mut Value) -> Result<()> {
        let own = capabilities(
            Runtime::Docker,
            &self.keys.take_texts("cap_add")?,
            &self.keys.take_texts("cap_drop")?,
        )?;
        let is_confined = self.keys.take_flag("privileged")? != Some(true);
        container["capabilities"] = json!(is_confined.then_some(own));
        container["default_seccomp"] = json!(is_confined.then_some(true));
        for option in self.keys.take_texts("security_opt")? {
            match option.split_once(['=', ':']).unwrap_or((&option, "")) {
                ("no-new-privileges", value) => {
                    container["no_new_privileges"] = json!(value != "false")
                }
                ("seccomp", "unconfined") => container["default_seccomp"] = Value::Null,
                ("seccomp", "builtin") | ("apparmor", "unconfined") => {}
                (kind @ ("seccomp" | "apparmor"), name) if name != "docker-default" => {
                    let problem = format!(
                        "its {kind} profile `{name}` may forbid any call, and can't be simulated"
                    );
                    return Err(Error::new(problem).help(
                        "to do without it, also name a Compose file that gives the service `security_opt: !reset []`",
                    ));
                }
                _ => self.omit("security_opt", NO_PROFILES),
            }
        }
        for (resource, limits) in self.keys.take_mapping("ulimits")? {
            let number = |key| limits.get(key).unwrap_or(&limits).as_str()?.parse::<i64>().ok();
            let wrong = || {
                Error::new(format!("ulimits: `{resource}` needs a number, or `soft` and `hard`"))
            };
            container["ulimits"][&resource] =
                json!(number("soft").zip(number("hard")).ok_or_else(wrong)?);
        }
        Ok(())
    }

    fn cpu_max(&mut self, deploy: &mut Keys) -> Result<Option<[u64; 2]>> {
        let cpus = self.limit(deploy, "cpus", "cpus")?.map(|text| text.parse::<f64>());
        let cpus = cpus.transpose().map_err(|cause| Error::new(cause).within("cpus"))?;
        let mut micros = |key| -> Result<Option<u64>> {
            let number = self.keys.take_text(key)?.map(|text| text.parse::<i64>()).transpose();
            let number = number.map_err(|cause| Error::new(cause).within(key))?;
            Ok(number.filter(|&number| number > 0).map(i64::unsigned_abs))
        };
        let (quota_us, period_us) =
            (micros("cpu_quota")?, micros("cpu_period")?.unwrap_or(CPU_PERIOD_US));
        let of_cpus =
            cpus.filter(|&cpus| cpus > 0.0).map(|cpus| (cpus * period_us as f64).round() as u64);
        Ok(quota_us.or(of_cpus).map(|quota_us| [quota_us, period_us]))
    }

    /// A runtime refuses those that would change the whole machine.
    pub(crate) fn sysctls(&mut self) -> Result<Keys> {
        const OF_NAMESPACES: [&str; 6] =
            ["net.", "fs.mqueue.", "kernel.msg", "kernel.sem", "kernel.shm", "kernel.domainname"];
        let all = self.keys.take_mapping("sysctls")?;
        for name in all.keys() {
            if !OF_NAMESPACES.iter().any(|start| name.replace('/', ".").starts_with(start)) {
                return Err(Error::new(format!(
                    "Docker would refuse the sysctl `{name}`, which is the machine's"
                )));
            }
        }
        Ok(all)
    }

    fn hook_command(&mut self, mut hook: Keys, uid: u32) -> Result<Vec<String>> {
        let words = self.words("command", hook.take("command"))?.unwrap_or_default();
        let user = hook.take_text("user")?.map(|user| self.image.accounts.identify(&user, &[]));
        hook.remove("privileged");
        if !hook.is_empty() || user.transpose()?.is_some_and(|user| user.uid != uid) {
            return Err(Error::new("a hook runs with its service's user, variables and directory")
                .help("remove those keys, and set them in its command"));
        }
        Ok(words.iter().map(|word| escape_placeholders(word)).collect())
    }

    fn limit(&mut self, deploy: &mut Keys, resource: &str, key: &str) -> Result<Option<String>> {
        let limits =
            deploy.get_mut("resources").and_then(|all| all.get_mut("limits")?.as_object_mut());
        let of_deploy = limits.map(|limits| limits.take_text(resource)).transpose()?.flatten();
        Ok(of_deploy.or(self.keys.take_text(key)?).filter(|text| !text.is_empty()))
    }
}

/// Returns a limit as a scenario writes it. Zero is none.
pub fn size(text: Option<&str>) -> Result<Option<String>> {
    let bytes = text.filter(|text| !text.is_empty()).map(bytes).transpose()?;
    Ok(bytes.filter(|&bytes| bytes > 0).map(size_text))
}

/// Reads a size such as `512m` or `1.5GB`. To Docker, every unit is a power of 1024.
fn bytes(text: &str) -> Result<u64> {
    let number = text.trim_end_matches(char::is_alphabetic);
    let unit = text[number.len()..].to_ascii_lowercase();
    let power = ["", "k", "m", "g", "t", "p"]
        .iter()
        .position(|own| *own == unit.trim_end_matches(['i', 'b']));
    match (number.trim().parse::<f64>(), power) {
        (Ok(number), Some(power)) => Ok((number * 1024f64.powi(power as i32)) as u64),
        _ => Err(Error::new(format!("`{text}` is no size; write one such as 512m"))),
    }
}

/// Returns a size as a scenario writes it.
pub fn size_text(bytes: u64) -> String {
    if bytes.is_multiple_of(1 << 20) {
        format!("{} MiB", bytes >> 20)
    } else {
        format!("{bytes} B")
    }
}
