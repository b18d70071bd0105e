use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

/// Keys in a file. It is read for each request, so that keys can be changed while the job runs.
#[derive(Debug)]
pub struct CredentialsFile(pub PathBuf);

#[async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let text = std::fs::read_to_string(&self.0).map_err(|error| format!("cannot be read: {error}"));
        text.and_then(|text| parse(&text)).map(Arc::new).map_err(|flaw| object_store::Error::Generic {
            store: "S3",
            source: format!("the credentials file {} {flaw}", self.0.display()).into(),
        })
    }
}

/// Takes the lines that are under `[default]`, or under no heading.
fn parse(text: &str) -> Result<AwsCredential, String> {
    let mut is_under_default = true;
    let is_default = |line: &&str| {
        if line.starts_with('[') {
            is_under_default = *line == "[default]";
        }
        is_under_default
    };
    let settings: Vec<_> = text.lines().map(str::trim).filter(is_default).filter_map(|it| it.split_once('=')).collect();
    let get = |name| settings.iter().find(|(key, _)| key.trim() == name).map(|(_, value)| value.trim().to_owned());
    let need = |name| get(name).ok_or(format!("has no line `{name} = …`"));
    let (key_id, secret_key) = (need("aws_access_key_id")?, need("aws_secret_access_key")?);
    Ok(AwsCredential { key_id, secret_key, token: get("aws_session_token") })
}
