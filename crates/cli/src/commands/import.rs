use std::io::Read;
use std::path::{Path, PathBuf};

use tidelock_compose::{Imported, Options, Pull, STDIN};
use tidelock_protocol::lower::exports;
use tidelock_runner::{Attempt, source_of};
use tidelock_scenario::Scenario;
use tidelock_untrusted::parent_of;

use crate::allocator;
use crate::error::{Error, Exit, Result};
use crate::output::{advise, note, require_vacant, write_file_for};

/// Variables, `extends` and replicas let a few lines stand for any amount of text.
const MAX_MEMORY_BYTES: u64 = 1 << 30;

/// Turn a Compose file or Kubernetes manifests into a scenario
#[derive(clap::Args)]
#[command(after_help = "\
Images are looked for in what --image names, beside the file and in images/ there, and in
docker and podman. Others are pulled with skopeo. None is built.

Examples:
  tidelock import compose.yaml --out scenario.yaml && tidelock run scenario.yaml --follow
  helm template ./chart | tidelock import - --out scenario.yaml")]
pub struct Import {
    /// Compose files, each merged into those before it, or manifests. `-` reads manifests from stdin
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The scenario file, which must not exist
    #[arg(long, short, value_name = "SCENARIO", default_value = "scenario.yaml")]
    out: PathBuf,
    /// An image's archive or OCI layout, or a folder of those. NAME is a service or an image that it
    /// stands for. It can be given several times
    #[arg(long = "image", value_name = "[NAME=]PATH")]
    images: Vec<String>,
    /// Read variables from this file, and not from .env
    #[arg(long = "env-file", value_name = "FILE")]
    env_files: Vec<PathBuf>,
    /// Also import the services of this profile
    #[arg(long = "profile", value_name = "NAME")]
    profiles: Vec<String>,
    /// Give a service this many replicas
    #[arg(long = "scale", value_name = "SERVICE=N", value_parser = scale)]
    scales: Vec<(String, u32)>,
    /// Put these services on one machine, where they share their volumes' very files. It can be given several times
    #[arg(long = "join", value_name = "SERVICE,SERVICE…")]
    joined: Vec<String>,
    /// When to ask a registry: for `missing` images, as by default, `always`, which renews the pins, or `never`
    #[arg(long, value_name = "WHEN", env = "TIDELOCK_PULL")]
    pull: Option<Pull>,
    /// Leave out this part of the manifests: KIND/NAME, WORKLOAD/CONTAINER, or what a refusal names
    #[arg(long, value_name = "PART")]
    without: Vec<String>,
    /// Run this container in the image of its pod's first container
    #[arg(long, value_name = "WORKLOAD/CONTAINER")]
    in_main_image: Vec<String>,
    /// The namespace of the manifests that name none: the one that Helm or kubectl would be given
    #[arg(long, value_name = "NAME")]
    namespace: Option<String>,
}

fn scale(text: &str) -> std::result::Result<(String, u32), &'static str> {
    let pair =
        text.split_once('=').and_then(|(name, count)| Some((name.into(), count.parse().ok()?)));
    pair.ok_or("write a service and a number, such as web=3")
}

impl Import {
    pub fn execute(self) -> Result<Exit> {
        require_vacant(&self.out)?;
        let image = |text: &String| match text.split_once('=') {
            Some((name, path)) if !PathBuf::from(text).exists() => (Some(name.into()), path.into()),
            _ => (None, text.into()),
        };
        let variables = std::env::vars_os()
            .map(|it| Some((it.0.into_string().ok()?, it.1.into_string().ok()?)));
        allocator::limit_to(MAX_MEMORY_BYTES);
        let reads_stdin = self.files.iter().any(|file| file == Path::new(STDIN));
        let mut stdin = Vec::new();
        let read = reads_stdin.then(|| std::io::stdin().read_to_end(&mut stdin)).transpose();
        read.map_err(|cause| Error::new(Exit::BadInput, format!("stdin: {cause}")))?;
        let options = Options {
            stdin: tidelock_compose::decode(&stdin).map_err(|error| error.within("stdin"))?,
            pull: self.pull,
            without: self.without,
            in_main_image: self.in_main_image,
            namespace: self.namespace,
            files: self.files,
            out_directory: parent_of(&self.out).into(),
            environment: variables.flatten().collect(),
            env_files: self.env_files,
            profiles: self.profiles,
            joined: self
                .joined
                .iter()
                .map(|names| names.split(',').map(Into::into).collect())
                .collect(),
            scales: self.scales.into_iter().collect(),
            images: self.images.iter().map(image).collect(),
        };
        let Imported { scenario, omissions, readers } = tidelock_compose::import(&options)?;
        omissions.iter().for_each(|line| note(format_args!("not carried over: {line}")));
        write_file_for(readers, &self.out, |out| {
            Ok(write!(out, "{}{scenario}", exports::SCENARIO)?)
        })?;
        let out = self.out.display();
        advise(format_args!("wrote {out}"));

        // The file stays even if this fails, since the mistake may be quickest to mend there.
        let scenario = Scenario::load(&self.out)?;
        // Images have limits of their own.
        allocator::limit_to(u64::MAX);
        let source = source_of(&scenario)?;
        allocator::limit_to(MAX_MEMORY_BYTES);
        Attempt::new(&scenario, scenario.seed(), source)?;
        advise(format_args!(
            "Try it, and then add faults and checks:\n  tidelock run {out} --follow"
        ));
        Ok(Exit::Passed)
    }
}

impl From<tidelock_compose::Error> for Error {
    fn from(error: tidelock_compose::Error) -> Self {
        let problem = Self::new(Exit::BadInput, &error);
        error.help.into_iter().fold(problem, Self::help)
    }
}
