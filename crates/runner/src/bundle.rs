//! A run's recipe and inputs as one file: its manifest, its attachments, and what its guests read.

use std::collections::BTreeMap;
use std::path::Path;

use tidelock_inputs::{Bundle, Listing, Source};
use tidelock_trace::{Manifest, layout};

use crate::{Recipe, Result};

/// All that a replay needs.
pub struct Bundled {
    pub manifest: Manifest,
    pub recipe: Recipe,
    pub source: Source,
}

impl Bundled {
    /// Of the run in `folder`, whose trace may be in a form that this version can't read.
    pub fn write(
        out: &Path,
        folder: &Path,
        manifest: &Manifest,
        inputs: &Listing,
        source: &Source,
    ) -> Result<()> {
        let mut attachments = BTreeMap::from([(layout::MANIFEST.to_owned(), manifest.to_bytes())]);
        for name in manifest.attachment_names() {
            attachments.insert(name.to_owned(), manifest.attachment(folder, name)?);
        }
        let source = source.clone().only_for(Recipe::readers_in(folder));
        Ok(Bundle::write(out, inputs, &source, &attachments)?)
    }

    pub fn open(path: &Path) -> Result<Self> {
        let bundle = Bundle::open(path)?;
        let manifest = Manifest::from_bytes(&bundle.attachment(layout::MANIFEST)?)?;
        // Trust goes by the manifest, so nothing counts that it doesn't vouch for.
        let attachment =
            |name: &str| Ok(manifest.checked_attachment(name, bundle.attachment(name)?)?);
        let recipe = Recipe::read(&manifest, tidelock_untrusted::Readers::at(path), &attachment)?;
        let source = bundle.source().confined_to(&recipe.inputs);
        Ok(Self { manifest, recipe, source })
    }
}
