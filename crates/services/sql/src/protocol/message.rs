//! The messages that clients send, read from their bodies. `None` means that one is malformed.
//!
//! `pgwire` is not used for this: it panics on a short message, and replaces what is not UTF-8.

use std::collections::BTreeMap;

use bytes::Buf;

const CANCEL_CODE: u32 = 80_877_102;
const TLS_CODE: u32 = 80_877_103;
const GSS_CODE: u32 = 80_877_104;

/// One of the messages that open a connection, which have no type byte.
pub(crate) enum Opening {
    AskForTls,
    AskForGss,
    Cancel { client: i32, secret: i32 },
    Startup(Startup),
}

pub(crate) struct Startup {
    pub major_version: u16,
    pub minor_version: u16,
    pub parameters: BTreeMap<String, String>,
}

/// A message of a client that is in. The unnamed statement and portal have the empty name.
pub(crate) enum Incoming {
    /// Its text may not be UTF-8, which is an error of the statement and not of the connection.
    Query(Vec<u8>),
    Parse(Parse),
    Bind(Bind),
    Describe(Target, String),
    Execute {
        portal: String,
        max_rows: i32,
    },
    Close(Target, String),
    Flush,
    Sync,
    Terminate,
}

pub(crate) struct Parse {
    pub name: String,
    pub text: Vec<u8>,
    pub types: Vec<u32>,
}

pub(crate) struct Bind {
    pub portal: String,
    pub statement: String,
    pub parameter_formats: Vec<i16>,
    pub parameters: Vec<Option<Box<[u8]>>>,
    pub result_formats: Vec<i16>,
}

pub(crate) enum Target {
    Statement,
    Portal,
}

impl Opening {
    pub fn decode(mut body: &[u8]) -> Option<Self> {
        let body = &mut body;
        let opening = match body.try_get_u32().ok()? {
            TLS_CODE => Self::AskForTls,
            GSS_CODE => Self::AskForGss,
            CANCEL_CODE => Self::Cancel { client: body.try_get_i32().ok()?, secret: body.try_get_i32().ok()? },
            version => {
                // The client has not been told the encoding yet, and an application's name may be in any.
                let mut loose_text = || Some(String::from_utf8_lossy(terminated(body)?).into_owned());
                let mut parameters = BTreeMap::new();
                while let Some(name) = Some(loose_text()?).filter(|name| !name.is_empty()) {
                    parameters.insert(name, loose_text()?);
                }
                Self::Startup(Startup {
                    major_version: (version >> 16) as u16,
                    minor_version: version as u16,
                    parameters,
                })
            }
        };
        body.is_empty().then_some(opening)
    }
}

impl Incoming {
    pub fn decode(kind: u8, mut body: &[u8]) -> Option<Self> {
        let body = &mut body;
        let message = match kind {
            b'Q' => Self::Query(terminated(body)?.into()),
            b'P' => Self::Parse(Parse {
                name: name(body)?,
                text: terminated(body)?.into(),
                types: list(body, |body| body.try_get_u32().ok())?,
            }),
            b'B' => Self::Bind(Bind {
                portal: name(body)?,
                statement: name(body)?,
                parameter_formats: list(body, |body| body.try_get_i16().ok())?,
                parameters: list(body, nullable)?,
                result_formats: list(body, |body| body.try_get_i16().ok())?,
            }),
            b'D' => Self::Describe(target(body)?, name(body)?),
            b'E' => Self::Execute { portal: name(body)?, max_rows: body.try_get_i32().ok()? },
            b'C' => Self::Close(target(body)?, name(body)?),
            b'H' => Self::Flush,
            b'S' => Self::Sync,
            b'X' => Self::Terminate,
            _ => return None,
        };
        body.is_empty().then_some(message)
    }
}

fn terminated<'a>(body: &mut &'a [u8]) -> Option<&'a [u8]> {
    let end = body.iter().position(|byte| *byte == 0)?;
    Some(&body.split_off(..=end)?[..end])
}

fn name(body: &mut &[u8]) -> Option<String> {
    String::from_utf8(terminated(body)?.into()).ok()
}

fn target(body: &mut &[u8]) -> Option<Target> {
    match body.try_get_u8().ok()? {
        b'S' => Some(Target::Statement),
        b'P' => Some(Target::Portal),
        _ => None,
    }
}

fn nullable(body: &mut &[u8]) -> Option<Option<Box<[u8]>>> {
    match body.try_get_i32().ok()? {
        -1 => Some(None),
        length => Some(Some(body.split_off(..usize::try_from(length).ok()?)?.into())),
    }
}

/// The list grows with the items that are there, and not by what its count says.
fn list<T>(body: &mut &[u8], item: impl Fn(&mut &[u8]) -> Option<T>) -> Option<Vec<T>> {
    (0..body.try_get_u16().ok()?).map(|_| item(body)).collect()
}
