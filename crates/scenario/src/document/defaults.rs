//! Whether a scenario has Tidelock's defaults or Shadow's, and the date that follows from that.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Date, Document, Host};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Defaults {
    /// Addresses from 12.0.0.1, `PATH`, `HOME`, `USER` and `LOGNAME`, placeholders for all hosts, and a recent date.
    Tidelock,
    /// Addresses from 11.0.0.1, an empty environment, placeholders only in groups, and the year 2000.
    Shadow,
}

impl Document {
    pub fn defaults(&self) -> Defaults {
        let is_shadows = || {
            let mut hosts = self.hosts.0.iter().map(|(_, host)| host);
            self.has_all_hosts_on_graph()
                && self.prepare.is_empty()
                && (self.tunes_shadow() || !hosts.any(|host| self.is_laid_out_our_way(host)))
        };
        let inferred = || if is_shadows() { Defaults::Shadow } else { Defaults::Tidelock };
        self.general.defaults.unwrap_or_else(inferred)
    }

    /// The value of `defaults` for a file that is written from this one, with other hosts or keys.
    pub fn defaults_to_write(&self) -> Option<Defaults> {
        self.network.as_ref().map(|_| self.defaults()).or(self.general.defaults)
    }

    pub fn date(&self) -> Date {
        self.general.date.unwrap_or_else(|| match self.defaults() {
            Defaults::Tidelock => Date::DEFAULT,
            Defaults::Shadow => Date::SHADOWS,
        })
    }

    /// Shadow requires this.
    pub fn has_all_hosts_on_graph(&self) -> bool {
        self.network.is_some()
            && self.hosts.0.iter().all(|(_, host)| host.network_node_id.is_some())
    }

    /// Whether the host has its place in the network by a key that Shadow lacks.
    fn is_laid_out_our_way(&self, host: &Host) -> bool {
        let mut layers = self.layers(host);
        host.count.is_some()
            || host.nat.is_some()
            || host.own_nat.is_some()
            || layers.any(|given| given.latency.is_some() || given.bandwidth.is_some())
    }

    /// For a file that gets Shadow's defaults, though nothing in it shows that it was written for Shadow.
    pub(super) fn notice_of_defaults(&self) -> Option<String> {
        let is_guess = self.general.defaults.is_none() && !self.tunes_shadow();
        (is_guess && self.defaults() == Defaults::Shadow).then(|| {
            "every host has a `network_node_id`, so this file gets Shadow's defaults: the year 2000, no \
             PATH or HOME, and no placeholders. Choose with `defaults: tidelock` or `defaults: shadow` in `general`"
                .into()
        })
    }
}
