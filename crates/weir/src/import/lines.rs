use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use weir_runtime::text;

use super::{Csv, Import};

const LINES_BETWEEN_PAUSES: u64 = 8192;
const LONGEST_LINE_BYTES: usize = 16 << 20;

/// Gives `take` every line of `files` in order, without its ending, and reports the progress.
///
/// An error from `take` ends the import, and is shown with the file's name and the line's number. A file that is blank
/// ends it too. Files may be UTF-8, or UTF-16 with a byte-order mark.
pub async fn read_lines(import: &Import, files: &[PathBuf], mut take: impl FnMut(&str) -> Result<()>) -> Result<()> {
    read_numbered(import, files, |_, line| take(line).map(|()| !line.trim().is_empty())).await
}

/// Like [`read_lines`], for [CSV](Csv) files. It gives `take` the fields of each row, in the order of `columns`.
pub async fn read_rows<const N: usize>(
    import: &Import,
    files: &[PathBuf],
    columns: [&str; N],
    mut take: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    let mut csv = Csv::new(columns);
    let take_line = |number, line: &str| {
        if number == 1 {
            csv = Csv::new(columns);
        }
        Ok(csv.read(line, &mut take)?.is_some())
    };
    read_numbered(import, files, take_line).await
}

/// Refuses the file at `path` unless it `has_rows`.
pub fn require_rows(path: &Path, has_rows: bool) -> Result<()> {
    ensure!(
        has_rows,
        "{} is empty, as a failed export leaves it, and a job can import only once. Export it again, or leave it out",
        path.display()
    );
    Ok(())
}

/// `take` gets each line with its number, and says whether it is a row.
async fn read_numbered(
    import: &Import,
    files: &[PathBuf],
    mut take: impl FnMut(u64, &str) -> Result<bool>,
) -> Result<()> {
    let all_bytes = files.iter().map(|path| size_of_file(path)).sum::<Result<u64>>()?;
    let (mut read_bytes, mut line) = (0, Vec::new());
    for path in files {
        let (mut file, mut has_rows) = (BufReader::with_capacity(1 << 20, text::open(path)?), false);
        for number in 1u64.. {
            let place = || format!("{}, line {number}", path.display());
            let Some(text) = next_line(&mut file, &mut line).with_context(place)? else { break };
            has_rows |= take(number, text).with_context(place)?;
            read_bytes += line.len();
            if number % LINES_BETWEEN_PAUSES == 1 {
                import.advance(read_bytes as f64 / all_bytes as f64).await;
            }
        }
        require_rows(path, has_rows)?;
    }
    Ok(())
}

fn next_line<'a>(file: &mut impl BufRead, line: &'a mut Vec<u8>) -> Result<Option<&'a str>> {
    line.clear();
    if file.take(LONGEST_LINE_BYTES as u64 + 1).read_until(b'\n', line)? == 0 {
        return Ok(None);
    }
    let text = match line.strip_suffix(b"\n") {
        None if line[..line.len() - 1].contains(&b'\r') => bail!(super::csv::ONLY_CARRIAGE_RETURNS),
        _ if line.len() > LONGEST_LINE_BYTES => bail!("it is over 16 MiB long"),
        // A number that was cut short is still a number, so this is the only sign of a truncated file.
        None => bail!("it has no line ending, so the file may have been cut short. If it is whole, add one"),
        Some(text) => text.strip_suffix(b"\r").unwrap_or(text),
    };
    Ok(Some(str::from_utf8(text).ok().context("it is not UTF-8 text: save the file as that")?))
}

fn size_of_file(path: &Path) -> Result<u64> {
    let metadata = std::fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(metadata.is_file(), "{} is not a plain file, and every thread has to read it", path.display());
    Ok(metadata.len())
}
