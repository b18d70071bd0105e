use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use async_trait::async_trait;
use configparser::ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

/// No heading can be called this.
const NO_HEADING: &str = "\n";

/// Keys in a file. It is read for each request, so that keys can be changed while the job runs.
#[derive(Debug)]
pub struct CredentialsFile(pub PathBuf);

#[async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let keys = weir_runtime::text::read(&self.0).map_err(Into::into).and_then(parse);
        keys.map(Arc::new).map_err(|flaw| object_store::Error::Generic {
            store: "S3",
            source: format!("the credentials file {} is of no use: {flaw}", self.0.display()).into(),
        })
    }
}

/// Takes the profile `default`, or else the lines under no heading. The dialect is that of Python's `configparser`, with
/// which Amazon's command line reads the file: headings are case-sensitive, and only a whole line can be a comment.
fn parse(text: String) -> Result<AwsCredential> {
    refuse_repeats(&text)?;
    let mut file = Ini::new_cs();
    file.set_default_section(NO_HEADING);
    file.set_inline_comment_symbols(Some(&[]));
    file.set_multiline(true);
    let profiles = file.read(text).map_err(|flaw| anyhow!(flaw))?;
    let lines = match (profiles.get("default"), profiles.get(NO_HEADING)) {
        (Some(lines), None) | (None, Some(lines)) => lines,
        (Some(_), Some(_)) => bail!("it has both `[default]` and lines before its first heading: remove one of them"),
        (None, None) => bail!("it has no profile `[default]`"),
    };
    let lines = lines.iter().map(|(name, value)| (name.to_lowercase(), value.as_deref().unwrap_or_default()));
    let profile = BTreeMap::from_iter(lines);
    // Amazon's tools would sign as that role, and not with the keys beside it.
    ensure!(!profile.contains_key("role_arn"), "its profile has a `role_arn`, and Weir takes only keys from a file");
    let get = |name: &str| match profile.get(name).filter(|value| !value.is_empty()) {
        Some(value) if value.contains('\n') => bail!("the line after `{name}` is indented, which continues its value"),
        Some(value) if value.contains(char::is_whitespace) => bail!("`{name}` has a space, or a comment after it"),
        value => Ok(value.map(|value| (*value).to_owned())),
    };
    let need = |name| get(name)?.with_context(|| format!("its profile `[default]` has no line `{name} = …`"));
    let (key_id, secret_key) = (need("aws_access_key_id")?, need("aws_secret_access_key")?);
    Ok(AwsCredential { key_id, secret_key, token: get("aws_security_token")?.or(get("aws_session_token")?) })
}

/// Amazon's tools refuse a repeat. The library takes the later, which after a lost heading is another profile's key.
fn refuse_repeats(text: &str) -> Result<()> {
    let (mut is_ours, mut has_default, mut names) = (true, false, BTreeSet::new());
    for (number, line) in (1..).zip(text.lines()) {
        // With its indentation, which tells a nested name apart.
        let name = line.split(['=', ':']).next().unwrap_or_default().trim_end().to_lowercase();
        if let Some((heading, _)) = line.trim().strip_prefix('[').and_then(|rest| rest.rsplit_once(']')) {
            is_ours = heading.trim() == "default";
            ensure!(!(is_ours && has_default), "it has the heading `[default]` twice");
            has_default |= is_ours;
            names.clear();
        } else if is_ours && name.trim_start().starts_with("aws_") {
            ensure!(names.insert(name), "line {number} sets a key twice: remove it, or put a heading before it");
        }
    }
    Ok(())
}
