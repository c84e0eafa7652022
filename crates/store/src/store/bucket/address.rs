//! `s3://BUCKET/PREFIX` as a store. Endpoint and credentials come from the usual `AWS_` variables,
//! and so are in no command line, log or object.

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientConfigKey, RetryConfig};
use url::Url;

use super::endpoint::StoreEndpoint;
use crate::{Error, Result};

const HELP: &str = "write s3://BUCKET/PREFIX, and set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, \
                    AWS_REGION and, unless the store is Amazon's, AWS_ENDPOINT";

/// The client uses a source only if all of its variables are set.
const CREDENTIAL_SOURCES: [&[&str]; 4] = [
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
];
/// What the client takes for true.
const YES: [&str; 5] = ["1", "true", "on", "yes", "y"];

/// One for each of the addresses that are listed, with commas between them.
pub fn endpoints(location: &str) -> Result<Vec<StoreEndpoint>> {
    let url =
        Url::parse(location).ok().filter(|url| url.scheme() == "s3" && is_free_of_secrets(url));
    let url = url.ok_or_else(|| Error::refused("the store's address is malformed", HELP))?;
    require_whole_prefix(location)?;
    require_one_endpoint(|name| std::env::var(name).ok())?;
    #[expect(deprecated, reason = "it lacks post-quantum key exchange, but builds far quicker")]
    rustls::crypto::ring::default_provider().install_default().ok();

    let client = AmazonS3ConfigKey::Client;
    // The store retries and keeps time itself, so that it can turn to another address.
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(url.host_str().unwrap_or_default())
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(client(ClientConfigKey::Timeout), "1h");
    let own = builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint);
    let builders = match own.or(builder.get_config_value(&AmazonS3ConfigKey::Endpoint)) {
        None => vec![builder],
        Some(list) => list.split(',').map(|it| at(builder.clone(), it)).collect::<Result<_>>()?,
    };
    require_credentials(|name| std::env::var(name).ok())?;
    let build = |builder: AmazonS3Builder| -> Result<StoreEndpoint> {
        let bucket = Arc::new(builder.build().map_err(|error| Error::refused(error, HELP))?);
        Ok(StoreEndpoint::below(bucket, url.path().into()))
    };
    builders.into_iter().map(build).collect()
}

/// Fails if a URL would drop a part of `location`, which would then be another's store.
fn require_whole_prefix(location: &str) -> Result<()> {
    let is_dots = |part: &str| [".", ".."].contains(&&*part.to_lowercase().replace("%2e", "."));
    if location.contains(|letter: char| letter == '#' || letter.is_control())
        || location.ends_with(' ')
        || location.split('/').any(is_dots)
    {
        let problem = "the store's prefix has a #, a control character, a space at its end, or . or .. as a part";
        return Err(Error::refused(problem, "choose a prefix without those"));
    }
    Ok(())
}

/// Amazon's own variables would take the place of `AWS_ENDPOINT`, and the sweep would go to another server.
fn require_one_endpoint(variable: impl Fn(&str) -> Option<String>) -> Result<()> {
    let Some(ours) = variable("AWS_ENDPOINT") else { return Ok(()) };
    let differs = |name: &&str| variable(name).is_some_and(|other| other != ours);
    ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"].into_iter().find(differs).map_or(Ok(()), |name| {
        Err(Error::refused(format!("AWS_ENDPOINT and {name} differ"), "unset one of them"))
    })
}

/// With no whole source the client would keep asking a cloud's metadata service, wherever it runs.
/// It may do that only if the service is named, and no other source is begun.
fn require_credentials(variable: impl Fn(&str) -> Option<String>) -> Result<()> {
    let is_set = |name: &&str| variable(name).is_some_and(|value| !value.is_empty());
    let needs_none =
        variable("AWS_SKIP_SIGNATURE").is_some_and(|value| YES.contains(&&*value.to_lowercase()));
    if needs_none || CREDENTIAL_SOURCES.iter().any(|source| source.iter().all(is_set)) {
        return Ok(());
    }
    let begun = CREDENTIAL_SOURCES.iter().find(|source| source.iter().any(is_set));
    if begun.is_none() && is_set(&"AWS_METADATA_ENDPOINT") {
        return Ok(());
    }
    let cause = begun.map(|source| format!(": it takes both {}", source.join(" and ")));
    let problem = format!("there are no credentials for the store{}", cause.unwrap_or_default());
    Err(Error::refused(problem, HELP))
}

fn at(builder: AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder> {
    let url = Url::parse(endpoint).ok().filter(is_free_of_secrets);
    let help = "write http://HOST:PORT or https://HOST:PORT, or several with commas between them";
    // This key, which is that of `AWS_ENDPOINT_URL_S3`, takes the place of any other.
    let builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    match url.as_ref().map(Url::scheme) {
        Some("https") => Ok(builder),
        Some("http") => Ok(builder
            .with_allow_http(true)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates), "true")),
        _ => Err(Error::refused(
            "AWS_ENDPOINT is malformed, or AWS_ENDPOINT_URL or AWS_ENDPOINT_URL_S3",
            help,
        )),
    }
}

fn is_free_of_secrets(url: &Url) -> bool {
    url.username().is_empty() && url.password().is_none() && url.query().is_none()
}

#[test]
fn a_store_with_no_whole_credentials_is_refused() {
    let with = |settings: &str| {
        require_credentials(|name| {
            let mut pairs = settings.split(' ').filter_map(|setting| setting.split_once('='));
            pairs.find(|pair| pair.0 == name).map(|pair| pair.1.into())
        })
    };
    for incomplete in [
        "AWS_ENDPOINT=x AWS_REGION=x",
        "AWS_ACCESS_KEY_ID=x",
        "AWS_WEB_IDENTITY_TOKEN_FILE=x",
        "AWS_CONTAINER_CREDENTIALS_FULL_URI=x",
        "AWS_SKIP_SIGNATURE=false",
        "AWS_METADATA_ENDPOINT=",
        "AWS_METADATA_ENDPOINT=x AWS_ROLE_ARN=x",
    ] {
        assert!(with(incomplete).unwrap_err().to_string().contains("no credentials"));
    }
    for whole in [
        "AWS_ACCESS_KEY_ID=x AWS_SECRET_ACCESS_KEY=x",
        "AWS_WEB_IDENTITY_TOKEN_FILE=x AWS_ROLE_ARN=x",
        "AWS_SKIP_SIGNATURE=True",
        "AWS_METADATA_ENDPOINT=x",
    ] {
        with(whole).unwrap();
    }
}

#[test]
fn a_prefix_that_a_url_would_shorten_is_refused() {
    for prefix in ["build#41", "a/../b", "a/%2E", "a\tb", "a "] {
        assert!(require_whole_prefix(&format!("s3://bucket/{prefix}")).is_err(), "{prefix}");
    }
    require_whole_prefix("s3://my.bucket/v1.2/a..b/").unwrap();
}

#[test]
fn two_variables_that_name_different_servers_are_refused() {
    for rival in ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"] {
        let with = |ours: Option<&str>| {
            require_one_endpoint(|name| match name {
                "AWS_ENDPOINT" => ours.map(String::from),
                _ => (name == rival).then(|| "a".into()),
            })
        };
        assert_eq!([None, Some("a"), Some("b")].map(|it| with(it).is_ok()), [true, true, false]);
    }
}
