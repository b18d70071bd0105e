//! Values that are kept as text though serde does not ask for that. Rows and columns must agree on these.

use std::any::type_name;
use std::net::SocketAddrV6;

use serde::Serialize;
use serde::de::Visitor;
use serde::de::value::{MapAccessDeserializer, MapDeserializer};

use crate::Error;

/// Whether a `T` that calls `deserialize_any` gets a text, which is what decimals write.
///
/// Not so serde's own buffers, which serve `tag` and `untagged`, nor JSON values. Any other type that writes something
/// else is found out when it is read back.
#[inline(always)]
pub fn may_ask_for_text<T>() -> bool {
    !type_name::<T>().starts_with("serde")
}

/// An IPv6 `SocketAddr` with a scope. Serde's compact form leaves that out, so it is a variant of its own, with a text.
pub struct ScopedAddress;

impl ScopedAddress {
    /// What serde calls the enum.
    pub const ENUM: &str = "SocketAddr";
    /// The number of that variant, which no enum has by itself.
    pub const VARIANT: u32 = u32::MAX;
    const V6: u32 = 1;

    /// The text of `value`, if this `variant` of the enum with this `name` is such an address.
    #[inline(always)]
    pub fn text<V: Serialize + ?Sized>(name: &str, variant: u32, value: &V) -> Option<String> {
        let is_address = type_name::<V>() == type_name::<SocketAddrV6>() && name == Self::ENUM && variant == Self::V6;
        is_address.then(|| std::fmt::from_fn(|out| value.serialize(out)).to_string()).filter(|text| text.contains('%'))
    }

    /// Gives the address with this `text` to the enum's `visitor`.
    #[cold]
    pub fn visit<'de, V: Visitor<'de>>(text: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_enum(MapAccessDeserializer::new(MapDeserializer::new(std::iter::once((Self::V6, text)))))
    }
}
