//! All that reads a client's bytes before the planner does, without sockets, for the fuzz targets.

use std::sync::Arc;

use datafusion::arrow::array::StringArray;
use pgwire::api::Type;
use weir_dialect::{Items, from_text};

use crate::protocol::{Incoming, Opening, initial_variables, read_greeting};
use crate::session::Session;
use crate::statement::Statement;
use crate::values::{Class, Format, Parameter};
use crate::variables::Variables;

/// Reads the body of a connection's first message, and of the first that a client sends in SCRAM.
pub fn opening(body: &[u8]) {
    if let Some(Opening::Startup(startup)) = Opening::decode(body) {
        drop(initial_variables(&startup.parameters));
    }
    drop(read_greeting(body.to_vec().into()));
}

/// Reads a later message, and applies the settings in it.
pub fn message(kind: u8, body: &[u8]) {
    let text = match Incoming::decode(kind, body) {
        Some(Incoming::Query(text)) => text,
        Some(Incoming::Parse(parse)) => parse.text,
        _ => return,
    };
    let mut session = Session::new(Variables::default());
    for statement in Statement::split(&text).unwrap_or_default() {
        if let Statement::Set { name, value, local } = statement {
            drop(session.set(&name, value.as_deref(), local));
            let _ = (session.variables().statement_timeout(), session.variables().epochs());
        }
    }
}

/// Reads a parameter's value, as text and as binary.
pub fn parameter(type_id: u32, value: &[u8]) {
    let Some(kind) = Type::from_oid(type_id) else { return };
    for format in [Format::Text, Format::Binary] {
        drop(Parameter { format, value: Some(value.into()) }.to_constant(&kind));
    }
    if let Ok(text) = str::from_utf8(value) {
        if let Ok(array) = Items::parse(text) {
            assert_eq!(Items::parse(&array.to_string()), Ok(array));
        }
        drop(Class::Time.read(text, None));
        drop(from_text(&(Arc::new(StringArray::from(vec![text])) as _), weir_dialect::Type::Jsonb));
    }
}
