//! A run stores only its scenario's text and its seed. So it is shown, replayed and shrunk by what
//! that text meant to the release that made the run.

use crate::document::{Date, Defaults, Document};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    /// As `UntilFormat9`. Also, a listed fault's streams go only by its kind and its times, a call or
    /// a line picks once for the run, and triggers are in the order of their starts.
    UntilFormat7,
    /// As `UntilFormat10`. Also, every run starts in 2000, and any file that puts all hosts on a graph has Shadow's defaults. A branch
    /// keeps the programs' random bytes, and chaos may restart a host any number of times. Placeholders
    /// have no arithmetic, and a string of arguments is split within them.
    UntilFormat9,
    /// As `UntilFormat11`. Also, all seeds of chaos have mixed failures, with no long outages, rings, read-only disks or skewed choices.
    UntilFormat10,
    /// Chaos scatters the victims and the rings of a large group, and the files of an Antithesis catalog are inputs.
    /// Checks may share a name, and churn cuts a stop short after half of the absence. Chaos joins outages
    /// without limit, and may strike the steps before a late server.
    UntilFormat11,
    Current,
}

impl Edition {
    /// Writes into `document` the defaults that have changed since, so that its variants have them too.
    pub(crate) fn apply_to(self, document: &mut Document) {
        if self > Self::UntilFormat11 {
            crate::checks::part_namesakes(document);
        }
        if self > Self::UntilFormat9 {
            return;
        }
        document.general.date.get_or_insert(Date::SHADOWS);
        document.general.reseeds = Some(Vec::new());
        document.general.arithmetic = Some(false);
        document.split_within_placeholders();
        if document.has_all_hosts_on_graph() {
            document.general.defaults.get_or_insert(Defaults::Shadow);
        }
    }
}
