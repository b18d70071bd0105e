//! Records whose values are JSON.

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
    weir_columns::json::object(value)
}
