//! The one way to read a file that a person may have saved: UTF-8, or UTF-16 with a byte-order mark. A mark is left out.
//!
//! Each error names the file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// How files begin that people give in place of text.
const OTHER_KINDS: [(&[u8], &str); 6] = [
    (b"\x1f\x8b", "compressed with gzip: unpack it first"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd: unpack it first"),
    (b"\xfd7zXZ\0", "compressed with xz: unpack it first"),
    (b"BZh91AY&SY", "compressed with bzip2: unpack it first"),
    (b"PK\x03\x04", "a ZIP archive or a workbook: unpack it, or save it as text"),
    (b"PAR1\x15", "in Parquet: export it as CSV"),
];

/// Gives the file as UTF-8. Bytes that are neither that nor UTF-16 come as they are.
pub fn open(path: &Path) -> io::Result<impl Read + use<>> {
    let mut file = BufReader::new(File::open(path).map_err(|cause| unreadable(path, cause))?);
    let start = file.fill_buf().map_err(|cause| unreadable(path, cause))?;
    if let Some((_, kind)) = OTHER_KINDS.iter().find(|(mark, _)| start.starts_with(mark)) {
        return Err(unreadable(path, io::Error::new(io::ErrorKind::InvalidData, format!("it is {kind}"))));
    }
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

/// Adds `text` to the end of the file, in the encoding and with the line endings that it has, and syncs that.
pub fn append(path: &Path, text: &str) -> io::Result<()> {
    let text = if read(path)?.contains("\r\n") { text.replace('\n', "\r\n") } else { text.to_owned() };
    let bytes = match std::fs::read(path)?[..] {
        [0xff, 0xfe, ..] => text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        [0xfe, 0xff, ..] => text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        _ => text.into_bytes(),
    };
    let mut file = File::options().append(true).open(path)?;
    file.write_all(&bytes)?;
    file.sync_all()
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
