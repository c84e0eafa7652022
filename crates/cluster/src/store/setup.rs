//! What a new store needs once: its pools, a user who writes, a user who only reads, and a bucket.
//! Every step may be repeated, and all are when a store that was set up in an older way is started.

use std::io;

use serde_json::json;

use super::ceph::Ceph;
use super::plan::{Access, GATEWAY_PORT, Plan};
use super::{hold, index};
use crate::BUCKET;

/// The number is raised whenever an older store needs the steps again.
const MARK: &str = "tidelock/is-set-up/2";
const WRITER: &str = "tidelock";
const READER: &str = "reader";
/// Ceph's own limits, which lie beyond that at which the gateways refuse writes. So a full store can
/// still start its gateways, and fill a new disk.
const FULL_RATIOS: [&str; 2] = ["full-ratio 0.97", "backfillfull-ratio 0.96"];

/// The gateway would make these one by one, and far larger. Each with its placement groups, which
/// `store status` expects of every store, however old.
pub const POOLS: [(&str, usize); 7] = [
    (".rgw.root", 1),
    ("default.rgw.log", 1),
    ("default.rgw.control", 1),
    ("default.rgw.meta", 1),
    ("default.rgw.buckets.non-ec", 1),
    (index::POOL, 8),
    ("default.rgw.buckets.data", 32),
];

pub fn is_done(ceph: &Ceph) -> io::Result<bool> {
    let keys: Vec<String> = serde_json::from_slice(&ceph.run("ceph config-key ls")?)?;
    Ok(keys.iter().any(|key| key == MARK))
}

pub fn make_pools_and_users(ceph: &Ceph, plan: &Plan) -> io::Result<()> {
    FULL_RATIOS.iter().try_for_each(|it| ceph.run(&format!("ceph osd set-{it}")).map(drop))?;
    let create = POOLS.iter().map(|(name, groups)| format!("osd pool create {name} {groups}"));
    let enable = POOLS.iter().map(|(name, _)| format!("osd pool application enable {name} rgw"));
    ceph.command_all(create.chain(enable))?;
    if ceph.osd_map()?.pools.len() < POOLS.len() {
        return Err(io::Error::other("some pools were not created"));
    }
    while !hold::are_released(ceph)? {}
    let administer = |user: &str, words: &str, secrets: &str| {
        ceph.run_with(&format!("radosgw-admin --uid {user} {words}"), "", secrets)
    };
    let has_key =
        |info: &[u8], access| String::from_utf8_lossy(info).contains(&plan.s3_key(access).0);
    let add = |user: &str, limits: &str, access| {
        let (id, secret) = plan.s3_key(access);
        let words = format!("user create --display-name {user}{limits}");
        administer(user, &words, &format!("--access-key {id} --secret {secret}")).or_else(|error| {
            administer(user, "user info", "").ok().filter(|it| has_key(it, access)).ok_or(error)
        })
    };
    // The reader was once a subuser of the writer, and Ceph let it do much of what that may.
    if has_key(&add(WRITER, "", Access::Write)?, Access::Read) {
        administer(WRITER, "subuser rm --subuser reader --purge-keys", "")?;
    }
    add(READER, " --max-buckets=-1 --op-mask=read", Access::Read).map(drop)
}

/// Through the node's own gateway, whose certificate needn't be checked.
pub fn make_bucket(ceph: &Ceph, plan: &Plan, index: usize, scheme: &str) -> io::Result<()> {
    let ((id, secret), address) = (plan.s3_key(Access::Write), plan.nodes[index]);
    let policy = json!({ "Version": "2012-10-17", "Statement": [{
        "Effect": "Allow",
        "Principal": { "AWS": [format!("arn:aws:iam:::user/{READER}")] },
        "Action": ["s3:GetObject", "s3:ListBucket"],
        "Resource": [format!("arn:aws:s3:::{BUCKET}"), format!("arn:aws:s3:::{BUCKET}/*")],
    }]});
    for (query, body) in [("", String::new()), ("?policy=", policy.to_string())] {
        let request = format!(
            "url = {scheme}://{address}:{GATEWAY_PORT}/{BUCKET}{query}\nrequest = PUT
             data-binary = {body:?}\nuser = \"{id}:{secret}\"\naws-sigv4 = \"aws:amz:us-east-1:s3\"
             header = \"x-amz-content-sha256: UNSIGNED-PAYLOAD\""
        );
        ceph.run_with("curl --disable -sS --fail --insecure --noproxy * --config -", &request, "")?;
    }
    index::set_tag_timeouts(ceph)?;
    ceph.run(&format!("ceph config-key set {MARK} yes")).map(drop)
}
