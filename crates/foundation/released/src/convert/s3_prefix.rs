//! The old release percent-encoded `prefix` in the names of its objects. Today's uses it as it is given, so the setting
//! becomes the name that the bucket really has.

use serde_json::Value;

use crate::catalog as old;
use crate::tree::Tree;

pub(super) fn spell_as_stored(old: &old::Catalog, tree: &mut Tree) {
    if let Some(job) = old.plan.settings.as_ref().and_then(|settings| respelled(&settings.job)) {
        tree.each("plan.settings", |settings| settings.set("job", &job));
    }
}

/// `None` if the job's settings can stay as they are.
fn respelled(job: &str) -> Option<String> {
    let mut job: Value = serde_json::from_str(job).ok()?;
    let prefix = job.pointer_mut("/1/s3/prefix")?;
    let given = prefix.as_str()?;
    let stored = Vec::from_iter(given.split('/').filter(|part| !part.is_empty()).map(encoded)).join("/");
    let given = given.strip_prefix('/').unwrap_or(given);
    if given == stored || !stored.is_empty() && given.strip_suffix('/') == Some(&stored) {
        return None;
    }
    *prefix = stored.into();
    Some(job.to_string())
}

/// As `object_store` 0.13 made a part of a path from text.
fn encoded(part: &str) -> String {
    let is_dots = matches!(part, "." | "..");
    let encode = |byte: u8| match is_dots || !(b' '..=b'~').contains(&byte) || br##"\{^}%`]">[~<#|*?"##.contains(&byte)
    {
        true => format!("%{byte:02X}"),
        false => char::from(byte).to_string(),
    };
    part.bytes().map(encode).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_prefix_that_was_stored_under_another_name_changes() {
        let job = |prefix: &str| json!([{"seed": u64::MAX}, {"s3": {"bucket": "b", "prefix": prefix}}]).to_string();
        for (given, stored) in [
            ("z\u{e4}hler/~billing/", Some("z%C3%A4hler/%7Ebilling")),
            ("100%/../a b\t", Some("100%25/%2E%2E/a b%09")),
            ("a//b", Some("a/b")),
            ("//", Some("")),
            ("/plain/v1.2_(x)+y=z/", None),
            ("", None),
        ] {
            assert_eq!(respelled(&job(given)), stored.map(job), "{given}");
        }
        assert_eq!(respelled(r#"[{}, {"s3": null}]"#), None);
    }
}
