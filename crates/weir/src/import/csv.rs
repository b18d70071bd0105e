use anyhow::{Result, anyhow, bail, ensure};
use csv_core::{ReadRecordResult, Reader, ReaderBuilder, Terminator};

/// If a file's first line has as many of one as of another, it is split at the later.
const SEPARATORS: [u8; 4] = *b"|\t;,";
pub(super) const ONLY_CARRIAGE_RETURNS: &str =
    "its lines end in a carriage return alone: save the file with the line endings of Unix or Windows";

/// Finds `N` columns in the lines of one CSV file, as spreadsheets and databases write it.
///
/// Fields may be quoted or padded with spaces. The first line shows what separates them: commas, semicolons, tabs or
/// bars. A header may name the columns in any order and any case, among others. Without one, a row has just these, in
/// this order. A field cannot span lines.
///
/// ```
/// let mut csv = weir::import::Csv::new(["item", "count"]);
/// let mut read = |line| csv.read(line, |[item, count]| Ok((item.to_owned(), count.parse::<u32>()?)));
/// assert_eq!(read("Count;Shelf;Item")?, None);
/// assert_eq!(read(r#"3;top;"nuts; salted""#)?, Some(("nuts; salted".to_owned(), 3)));
/// # Ok::<(), weir::Error>(())
/// ```
pub struct Csv<'a, const N: usize> {
    columns: [&'a str; N],
    /// Where in a row each of `columns` is.
    places: [usize; N],
    /// How many fields a row has.
    width: usize,
    /// Whether a header or a row has been seen.
    has_begun: bool,
    splitter: Option<Splitter>,
}

impl<'a, const N: usize> Csv<'a, N> {
    /// For a file that has `columns`.
    pub fn new(columns: [&'a str; N]) -> Self {
        Csv { columns, places: std::array::from_fn(|place| place), width: N, has_begun: false, splitter: None }
    }

    /// Gives `parse` the columns of the file's next `line`, unless that is a header or blank.
    #[inline]
    pub fn read<T>(&mut self, line: &str, parse: impl FnOnce([&str; N]) -> Result<T>) -> Result<Option<T>> {
        // Files that were joined have a byte-order mark, and a header, in their middle.
        let line = line.trim_start_matches('\u{feff}');
        if line.trim_start().is_empty() {
            return Ok(None);
        }
        if !self.has_begun {
            ensure!(!line.contains('\0'), "it is not UTF-8 text: save the file as that");
            // Python's `csv` on Windows ends each line in two of them.
            ensure!(!line.trim_end().contains('\r'), ONLY_CARRIAGE_RETURNS);
        }
        let splitter = self.splitter.get_or_insert_with(|| Splitter::for_line(line));
        let (is_ambiguous, row) = (splitter.is_ambiguous, splitter.split(line)?);
        if row.fields().all(str::is_empty) {
            return Ok(None);
        }
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        let is_column = |field| self.columns.iter().any(|column| is_named(field, column));
        if is_first || self.places.first().is_some_and(|&place| place < row.len() && is_column(row.field(place))) {
            if let Some(places) = row.as_header(self.columns)? {
                (self.places, self.width) = (places, row.len());
                return Ok(None);
            }
            // `apple;1,50` has two columns either way.
            ensure!(
                !(is_first && is_ambiguous),
                "it does not show what separates the columns: begin the file with a header that names `{}`",
                self.columns.join("`, `")
            );
        }
        let (width, columns) = (self.width, self.columns);
        let parsed = if row.len() < width || row.fields().skip(width).any(|field| !field.is_empty()) {
            Err(anyhow!("a row has {width} columns, and this has {}", row.len()))
        } else {
            parse(self.places.map(|place| row.field(place)))
        };
        parsed.map(Some).map_err(|error| match is_first {
            true => anyhow!("{error:#}. Nothing but a header that names `{}` may precede the rows", columns.join(",")),
            false => error,
        })
    }
}

/// `Milli Wh` names `milli_wh`.
fn is_named(field: &str, column: &str) -> bool {
    fn letters(name: &str) -> impl Iterator<Item = char> {
        name.chars().filter(|it| !matches!(it, ' ' | '_' | '-')).map(|it| it.to_ascii_lowercase())
    }
    letters(field).eq(letters(column))
}

struct Splitter {
    reader: Reader,
    /// Whether another separator fitted the first line as well.
    is_ambiguous: bool,
    text: Vec<u8>,
    ends: Vec<usize>,
}

/// Fields, one after another and without their quotes, and where each ends.
#[derive(Clone, Copy)]
struct Row<'a>(&'a str, &'a [usize]);

impl Splitter {
    fn for_line(line: &str) -> Splitter {
        let count = |text: &str, separator: u8| text.bytes().filter(|&byte| byte == separator).count();
        let unquoted = String::from_iter(line.split('"').step_by(2));
        let separator = SEPARATORS.into_iter().max_by_key(|&it| count(&unquoted, it)).expect("there are separators");
        let fields = String::from_iter(unquoted.split(char::from(separator)).map(str::trim));
        let is_ambiguous = SEPARATORS.into_iter().any(|it| count(&fields, it) >= count(&unquoted, separator).max(1));
        let reader = ReaderBuilder::new().delimiter(separator).terminator(Terminator::Any(b'\n')).build();
        Splitter { reader, is_ambiguous, text: Vec::new(), ends: Vec::new() }
    }

    fn split(&mut self, line: &str) -> Result<Row<'_>> {
        const MOST_FIELDS: usize = 16 << 10;
        let Splitter { reader, text, ends, .. } = self;
        if text.len() <= line.len() {
            text.resize(line.len() + 1, 0);
            ends.resize(MOST_FIELDS.min(line.len() + 2), 0);
        }
        let (result, _, bytes, fields) = reader.read_record(line.as_bytes(), text, ends);
        ensure!(result == ReadRecordResult::InputEmpty && fields < ends.len(), "it has too many columns");
        let (result, ..) = reader.read_record(b"\n", &mut text[bytes..], &mut ends[fields..]);
        ensure!(result == ReadRecordResult::Record, "a quote is not closed, and a field cannot span lines");
        Ok(Row(str::from_utf8(&text[..bytes])?, &ends[..=fields]))
    }
}

impl<'a> Row<'a> {
    fn len(self) -> usize {
        self.1.len()
    }

    #[inline]
    fn field(self, place: usize) -> &'a str {
        self.0[place.checked_sub(1).map_or(0, |before| self.1[before])..self.1[place]].trim()
    }

    fn fields(self) -> impl Iterator<Item = &'a str> {
        (0..self.len()).map(move |place| self.field(place))
    }

    /// Where each of `columns` is, if this names them all.
    fn as_header<const N: usize>(self, columns: [&str; N]) -> Result<Option<[usize; N]>> {
        let places = columns.map(|name| Vec::from_iter((0..self.len()).filter(|&it| is_named(self.field(it), name))));
        if places.iter().any(Vec::is_empty) {
            return Ok(None);
        } else if let Some(twice) = places.iter().position(|places| places.len() > 1) {
            bail!("the header names `{}` twice", columns[twice]);
        }
        Ok(Some(places.map(|places| places[0])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<(u32, u32)>, String> {
        let mut csv = Csv::new(["meter", "milli_wh"]);
        let rows = text.split('\n').map(|line| csv.read(line, |[one, other]| Ok((one.parse()?, other.parse()?))));
        rows.filter_map(Result::transpose).collect::<Result<_>>().map_err(|error| error.to_string())
    }

    #[test]
    fn a_file_gives_the_same_rows_however_it_was_saved() {
        for text in [
            "1,2\n3,4",
            "\n \n,\n 1 , 2 \n\n3,4,,",
            "1,\t2\n3,\t4",
            "meter,milli_wh\r\n1,\"2\"\r\n3,4\r",
            "\"a, b, c, d\";meter;milli_wh\n;1;2\n;3;4",
            "Milli Wh\tMETER\n2\t1\n4\t3",
            "\"note, long\";\"meter\";milli_wh\n\"a;\"\"b\"\"\";\"1\";2\n;3;4",
            "meter|milli_wh\n1|2\n\u{feff}milli_wh|meter\n4|3",
        ] {
            assert_eq!(read(text), Ok(vec![(1, 2), (3, 4)]), "{text}");
        }
    }

    #[test]
    fn any_other_is_refused_for_its_cause() {
        for (text, cause) in [
            ("Readings of May\nmeter,milli_wh", "Nothing but a header that names `meter,milli_wh`"),
            ("meter,kwh\n1,2", "Nothing but a header"),
            ("meter,milli_wh,Meter", "names `meter` twice"),
            ("1,2\n3,4,500", "a row has 2 columns, and this has 3"),
            ("note,meter,milli_wh\n1,2", "a row has 3 columns, and this has 2"),
            ("1,\"2", "a quote is not closed"),
            ("1,2\r3,4", "carriage return"),
            (&"1,2\r".repeat(20_000), "carriage return"),
            ("1\x00,\x002\x00", "not UTF-8"),
            ("1\x00,\x002\x00\r\x00", "not UTF-8"),
            (&",".repeat(20_000), "too many columns"),
        ] {
            assert!(read(text).is_err_and(|error| error.contains(cause)), "{text}: {:?}", read(text));
        }
    }

    #[test]
    fn a_decimal_comma_is_not_taken_for_the_separator() {
        let read = |csv: &mut Csv<2>, line| csv.read(line, |fields| Ok(fields.join(" costs ")));
        let refusal = read(&mut Csv::new(["item", "price"]), "apple;1,50").unwrap_err().to_string();
        assert!(refusal.contains("a header that names `item`, `price`"), "{refusal}");
        let mut csv = Csv::new(["item", "price"]);
        assert_eq!(read(&mut csv, "item;price").unwrap(), None);
        assert_eq!(read(&mut csv, "apple;1,50").unwrap().unwrap(), "apple costs 1,50");
    }

    #[test]
    fn no_short_text_makes_it_panic() {
        let letters = ["1", ",", ";", "\"", "\n", "\r", "\u{e4}", "\u{feff}", "meter"];
        for number in 0..letters.len().pow(5) {
            _ = read(&String::from_iter(
                (0..5).map(|place| letters[number / letters.len().pow(place) % letters.len()]),
            ));
        }
    }
}
