use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The section `[s3]`: a bucket that takes the job's snapshots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3 {
    /// The bucket, which must exist.
    pub bucket: String,
    /// The folder in it. Each cluster makes a folder of its own in there.
    #[serde(default)]
    pub prefix: String,
    /// The server's URL, such as `https://minio.example:9000`. Without it, Amazon's.
    pub endpoint: Option<String>,
    /// The bucket's region. Without it, that of `AWS_REGION`, or else `us-east-1`.
    pub region: Option<String>,
    /// A file of keys in the format of `~/.aws/credentials`, at the same absolute path on every machine. Without it,
    /// the keys come from the environment, or from the machine's role.
    pub credentials_file: Option<PathBuf>,
}
