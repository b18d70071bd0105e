use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::Import;

const LINES_BETWEEN_PAUSES: u64 = 8192;
const LONGEST_LINE_BYTES: usize = 16 << 20;

/// Gives `take` every line of `files` in order, without its ending, and reports the progress.
///
/// An error from `take` ends the import, and is shown with the file's name and the line's number.
pub async fn read_lines(import: &Import, files: &[PathBuf], mut take: impl FnMut(&str) -> Result<()>) -> Result<()> {
    let all_bytes = files.iter().map(|path| size_of_file(path)).sum::<Result<u64>>()?;
    let (mut read_bytes, mut line) = (0, Vec::new());
    for path in files {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut file = BufReader::with_capacity(1 << 20, file);
        for number in 1u64.. {
            let place = || format!("{}, line {number}", path.display());
            let Some(text) = next_line(&mut file, &mut line).with_context(place)? else { break };
            take(text).with_context(place)?;
            read_bytes += line.len();
            if number % LINES_BETWEEN_PAUSES == 1 {
                import.advance(read_bytes as f64 / all_bytes as f64).await;
            }
        }
    }
    Ok(())
}

fn next_line<'a>(file: &mut impl BufRead, line: &'a mut Vec<u8>) -> Result<Option<&'a str>> {
    line.clear();
    if file.take(LONGEST_LINE_BYTES as u64 + 1).read_until(b'\n', line)? == 0 {
        return Ok(None);
    }
    ensure!(line.len() <= LONGEST_LINE_BYTES, "it is over 16 MiB long");
    // A number that was cut short is still a number, so this is the only sign of a truncated file.
    let text = line.strip_suffix(b"\n").context("it has no line ending, so the file may have been cut short")?;
    Ok(Some(str::from_utf8(text.strip_suffix(b"\r").unwrap_or(text)).context("it is not UTF-8 text")?))
}

fn size_of_file(path: &Path) -> Result<u64> {
    let metadata = std::fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(metadata.is_file(), "{} is not a plain file, and every thread has to read it", path.display());
    Ok(metadata.len())
}
