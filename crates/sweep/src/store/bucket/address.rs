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

const CREDENTIAL_SOURCES: [&str; 6] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_METADATA_ENDPOINT",
    "AWS_SKIP_SIGNATURE",
];

/// One for each of the addresses that are listed, with commas between them.
pub fn endpoints(location: &str) -> Result<Vec<StoreEndpoint>> {
    let url =
        Url::parse(location).ok().filter(|url| url.scheme() == "s3" && is_free_of_secrets(url));
    let url = url.ok_or_else(|| Error::refused("the store's address is malformed", HELP))?;
    #[expect(deprecated, reason = "it lacks post-quantum key exchange, but builds far quicker")]
    rustls::crypto::ring::default_provider().install_default().ok();

    let client = AmazonS3ConfigKey::Client;
    // The store retries and keeps time itself, so that it can turn to another address.
    let builder = AmazonS3Builder::from_env()
        .with_bucket_name(url.host_str().unwrap_or_default())
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(client(ClientConfigKey::Timeout), "1h");
    let builders = match builder.get_config_value(&AmazonS3ConfigKey::Endpoint) {
        None => vec![builder],
        Some(list) => list.split(',').map(|it| at(builder.clone(), it)).collect::<Result<_>>()?,
    };
    require_credentials(|name| std::env::var_os(name).is_some())?;
    let build = |builder: AmazonS3Builder| -> Result<StoreEndpoint> {
        let bucket = Arc::new(builder.build().map_err(|error| Error::refused(error, HELP))?);
        Ok(StoreEndpoint::below(bucket, url.path().into()))
    };
    builders.into_iter().map(build).collect()
}

/// With none of the variables the client would keep asking a cloud's metadata service, wherever it runs.
fn require_credentials(is_set: impl Fn(&str) -> bool) -> Result<()> {
    match CREDENTIAL_SOURCES.into_iter().any(is_set) {
        true => Ok(()),
        false => Err(Error::refused("there are no credentials for the store", HELP)),
    }
}

fn at(builder: AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder> {
    let url = Url::parse(endpoint).ok().filter(is_free_of_secrets);
    let help = "write http://HOST:PORT or https://HOST:PORT, or several with commas between them";
    let builder = builder.with_endpoint(endpoint);
    match url.as_ref().map(Url::scheme) {
        Some("https") => Ok(builder),
        Some("http") => Ok(builder
            .with_allow_http(true)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates), "true")),
        _ => Err(Error::refused("AWS_ENDPOINT is malformed", help)),
    }
}

fn is_free_of_secrets(url: &Url) -> bool {
    url.username().is_empty() && url.password().is_none() && url.query().is_none()
}

#[test]
fn a_store_with_no_credentials_is_refused() {
    let refusal = require_credentials(|name| ["AWS_ENDPOINT", "AWS_REGION"].contains(&name));
    assert!(
        matches!(refusal, Err(Error::Refused { problem, .. }) if problem.contains("no credentials"))
    );
    assert!(require_credentials(|name| name == "AWS_ACCESS_KEY_ID").is_ok());
}
