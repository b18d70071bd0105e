//! Socket addresses of IPv6, whose flow information and scope serde leaves out.
//!
//! An address that has either sets a bit above its port, and both follow. Any other has the bytes that serde gives it.

use std::net::{Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};

use serde::de::{SeqAccess, VariantAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_packed::ScopedAddress;

use super::derived::{Fields, Variants, no_such_part, read_enum, read_field, read_struct};
use super::{Data, Own, Read, Written};
use crate::schema::{Describer, Schema};

const HAS_MORE: u32 = 1 << u16::BITS;

impl Data for SocketAddrV6 {
    fn describe_data(_: &mut Describer) -> Schema {
        Schema::of_standard::<Self>()
    }

    fn write_data<S: Serializer>(this: &Self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() || (this.flowinfo(), this.scope_id()) == (0, 0) {
            return this.serialize(out);
        }
        (this.ip(), u32::from(this.port()) | HAS_MORE, this.flowinfo(), this.scope_id()).serialize(out)
    }

    fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { read_struct(input, "") }
    }
}

impl Fields<0> for SocketAddrV6 {
    const NAMES: &'static [&'static str] = &["ip", "port", "flow", "scope"];
    const HAS_NAMES: bool = false;

    fn from_fields<'de, A: SeqAccess<'de>>(mut fields: A) -> Result<Self, A::Error> {
        let ip = read_field::<Ipv6Addr, Own, _>(&mut fields)?;
        let mut number = || read_field::<u32, Own, _>(&mut fields);
        let port = number()?;
        let (flow, scope) = if port & HAS_MORE == 0 { (0, 0) } else { (number()?, number()?) };
        u16::try_from(port & !HAS_MORE).map_or_else(|_| no_such_part(), |port| Ok(Self::new(ip, port, flow, scope)))
    }
}

impl Data for SocketAddr {
    fn describe_data(_: &mut Describer) -> Schema {
        Schema::of_standard::<Self>()
    }

    fn write_data<S: Serializer>(this: &Self, out: S) -> Result<S::Ok, S::Error> {
        match this {
            SocketAddr::V6(address) if address.flowinfo() != 0 && !out.is_human_readable() => {
                out.serialize_newtype_variant(ScopedAddress::ENUM, 1, "V6", &Written::of(address))
            }
            // One that has only a scope stays a `ScopedAddress`, as earlier releases saved it.
            _ => this.serialize(out),
        }
    }

    fn read_data<'de, D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { read_enum(input) }
    }
}

impl Variants for SocketAddr {
    const NAMES: &'static [&'static str] = &["V4", "V6"];

    fn from_variant<'de, A: VariantAccess<'de>>(number: u32, access: A) -> Result<Self, A::Error> {
        match number {
            0 => access.newtype_variant::<SocketAddrV4>().map(Self::V4),
            1 => access.newtype_variant::<Read<_>>().map(|address| Self::V6(address.value())),
            ScopedAddress::VARIANT => access.newtype_variant::<String>()?.parse().or_else(|_| no_such_part()),
            _ => no_such_part(),
        }
    }
}
