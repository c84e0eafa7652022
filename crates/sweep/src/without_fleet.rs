//! Stands in for the S3 client in a build without the `fleet` feature. Whatever would need it is
//! refused at once.

use crate::store::StoreEndpoint;
use crate::{Error, Result};

pub(crate) fn endpoints(_location: &str) -> Result<Vec<StoreEndpoint>> {
    Err(refusal("an S3 store"))
}

fn refusal(what: &str) -> Error {
    Error::refused(
        format!("this build of Tidelock can't use {what}, because it lacks the `fleet` feature"),
        "build it without --no-default-features; or use a folder as the store",
    )
}
