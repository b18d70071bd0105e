//! The one way to read a file that a person may have saved: UTF-8, or UTF-16 with a byte-order mark. A mark is left out.
//!
//! Each error names the file.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Gives the file as UTF-8. Bytes that are neither that nor UTF-16 come as they are.
pub fn open(path: &Path) -> io::Result<impl Read + use<>> {
    let file = File::open(path).map_err(|cause| unreadable(path, cause))?;
    Ok(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file))
}

/// All of the file.
pub fn read(path: &Path) -> io::Result<String> {
    let not_text = |_| io::Error::new(io::ErrorKind::InvalidData, "it is not UTF-8 text: save it as that");
    String::from_utf8(read_bytes(path)?).map_err(not_text).map_err(|cause| unreadable(path, cause))
}

/// All of the file but the line endings at its end.
pub fn read_password(path: &Path) -> io::Result<String> {
    Ok(read(path)?.trim_end_matches(['\r', '\n']).to_owned())
}

/// For PEM, whose comments may be in any encoding.
pub(crate) fn read_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open(path)?.read_to_end(&mut bytes).map_err(|cause| unreadable(path, cause))?;
    Ok(bytes)
}

fn unreadable(path: &Path, cause: io::Error) -> io::Error {
    io::Error::new(cause.kind(), format!("cannot read {}: {cause}", path.display()))
}
