//! Records whose values are JSON.

mod flat;
#[cfg(test)]
mod tests;

use serde::de::DeserializeOwned;

/// Reads `value` as exactly one JSON object (RFC 8259), or gives `None`.
///
/// ```
/// #[derive(serde::Deserialize)]
/// struct Click {
///     page: i64,
/// }
///
/// assert_eq!(weir::json::object::<Click>(br#"{"page": 7, "other": []}"#).map(|click| click.page), Some(7));
/// assert!(weir::json::object::<Click>(b"[7]").is_none());
/// ```
#[inline]
pub fn object<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    flat::object(value).or_else(|| any_object(value))
}

#[inline(never)]
fn any_object<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    // Left alone, serde would take an array for a struct, and overlook bad UTF-8 in fields that it ignores.
    let text = str::from_utf8(value).ok().filter(|text| text.trim_ascii_start().starts_with('{'))?;
    serde_json::from_str(text).ok()
}
