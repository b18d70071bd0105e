//! Arguments for the comparison with PostgreSQL, where random text would hardly ever be valid or match.
#![cfg_attr(rustfmt, rustfmt::skip)]

pub(super) const TEXTS: &[&str] = &[
    "", "a", "aaa", "abc", "ABC", "abcabc", "duplicate", "a,b,,c", "50%", "a_b", r"a\b", "two words", " o'clock 1st ",
    "line\nbreak", "2027-01-31", "x12y345", "Müller", "日本語", "a😀b", "K\u{212a}", "a.c", "[a]-b",
];
pub(super) const PARTS: &[&str] = &["", "a", "aa", "b", "bc", "cba", ",", " ", "-", "ü", "本", "😀"];
pub(super) const COUNTS: &[&str] = &["-2147483648", "-1", "0", "1", "2", "3", "7", "20"];
pub(super) const FORMATS: &[&str] = &[
    "", "plain", "%s", "%s and %s", "100%%", "%L", "[%5s]", "[%-5s]", "%05s", "%-s", "%8L", "%I", "%1$s", "%d", "%",
    "%5%",
];

pub(super) const LIKE: &[&str] = &[
    "", "%", "%%", "_", "___", "a", "a%", "%c", "%b%", "a_c", "A_C", "%a%a%", "_%_", "%_", "%dup%", r"%\%", r"a\_b",
    r"a\\b", r"\a%", "a\\", "%#%", "a#_b", "##", r"#\", "M_ller", "%ü%", "_本_", "a_b", "%k", "line_break", "%b_",
];
pub(super) const ESCAPES: &[&str] = &["", "\\", "#", "%", "a", "ü", "ab"];
pub(super) const SIMILAR: &[&str] = &[
    "", "%dup%", "a_c", "(abc)+", "a|abc", "%(b|d)%", "[a-c]*", "[^a]%", "a.c", "^a$", r"%\%", "%#%", r"\d{4}%", "[%_]",
    "a{3}", "[[:alpha:]]+", "[]a]", r#"%\"b\"%"#, "a\\", "(a", "[a",
];

pub(super) const REGEXES: &[&str] = &[
    "", "a", "^a", "c$", "^$", ".", "a.c", r"a\.c", "b*", "a+", "a?b", "a{2}", "a{1,2}", "a{2,}", "a{3,2}", "a{,2}",
    "a|ab|abc", "(abc)+", "(a)(b)", "(a*)(a*b?)", "(?:a)(b)", "()", "a*?", "(?i)abc", "[a-c]+", "[^a-c]+", "[]a]",
    "[a-]", "[Z-a]", "[[:upper:]]", "[^[:alpha:]]", "[[:punct:]]", r"[\d.]+", r"\d+", r"(\d+)-(\d+)", r"\D", r"\w+",
    r"\W", r"\s+", r"\S", r"\y", r"\mw", r"s\M", r"\Aa", r"c\Z", r"e\nb", "e.b", "e$", r"\b", r"(a)\1", "a(?=b)", "ü",
    "[本語]", "k", "*", "a**", "(", ")", "[", "\\",
];
pub(super) const FLAGS: &[&str] = &["", "g", "i", "gi", "ic", "n", "1"];
pub(super) const REPLACEMENTS: &[&str] = &["", "x", r"<\&>", r"\2\1", r"\\", r"\9", r"\0", r"\x", "\\", "$1"];

pub(super) const NUMBER_TEMPLATES: &[&str] = &[
    "", "9", "0", "999", "000", "0999", "9909", "9.9", "0.00", "990.99", "999,999,999,999.99", "9G990D00", "0,000",
    "FM9", "FM000", "FM999.99", "FM990.00", "FM9990.099", "FM999,990.00", "FM999,999,999,999,999,999,999", "fm00.0",
    "S999.9", "FMS990.9", "999.9S", "999.99MI", "FM999.99MI", "9,999.99PR", "$9,990.00", "FM990.0%", "FM\"EUR \"990.00",
    "990.00 €", "9.9999999999999999999999", "L999", "9.9EEEE", "RN", "99V9", "999th", ".99", "9.",
];
