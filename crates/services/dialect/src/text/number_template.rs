//! `to_char` for numbers, with templates such as `FM999,990.00`.

use std::cell::RefCell;
use std::sync::LazyLock;

use regex::Regex;

use crate::error::{Result, SqlState, unsupported};
use crate::numeric::Numeric;

const MAX_TEMPLATE_BYTES: usize = 200;
/// PostgreSQL drops the places of a float that lie beyond so many digits.
const FLOAT_DIGITS: usize = 15;

/// Only templates whose parts come in the usual order are taken: PostgreSQL's answers to the others follow no rule.
#[derive(Default)]
struct Template {
    source: String,
    /// `FM`: no padding, and no zeros at the end for a `9`.
    compact: bool,
    prefix: String,
    /// A `9`, `0` or `,` for each position before the point.
    whole: String,
    /// A `9` or `0` for each place.
    fraction: String,
    /// What goes before and after the digits, for a number that is not negative and for one that is.
    signs: [(&'static str, &'static str); 2],
    suffix: String,
}

pub(super) fn write_numeric(number: &Numeric, template: &str) -> Result<String> {
    with_template(template, |template| Ok(template.fill(&number.round(template.fraction.len() as i32).to_string())))
}

pub(super) fn write_float(number: f64, template: &str) -> Result<String> {
    with_template(template, |template| {
        let places = template.fraction.len();
        if !number.is_finite() || format!("{:.0}", number.abs()).len() + places > FLOAT_DIGITS {
            return Err(unsupported("to_char of a float that is not finite, or to over 15 digits,"));
        }
        Ok(template.fill(&format!("{number:.places$}")))
    })
}

/// Most templates are constants, so the last one is kept.
fn with_template(source: &str, write: impl FnOnce(&Template) -> Result<String>) -> Result<String> {
    thread_local! {
        static LAST: RefCell<Template> = RefCell::default();
    }
    if source.is_empty() {
        return Ok(String::new());
    }
    LAST.with_borrow_mut(|last| {
        if last.source != source {
            *last = Template::parse(source)?;
        }
        write(last)
    })
}

impl Template {
    fn parse(source: &str) -> Result<Template> {
        static FORM: LazyLock<Regex> = LazyLock::new(|| {
            let literal = r#"((?:[ $%€£¥#*+:=~()-]|"[^"\\]*")*)"#;
            let digits = "([90]+(?:[,Gg][90]+)*)(?:[.Dd]([90]+))?";
            Regex::new(&format!("^(FM|fm)?{literal}([Ss])?{digits}(S|s|MI|mi|PR|pr)?{literal}$")).expect("it is valid")
        });
        let refused = || {
            let advice =
                "write it like 'FM$999,990.00', with S before the digits or S, MI or PR after them if you wish";
            SqlState::NOT_SUPPORTED
                .error(format!("the template \"{source:.60}\" is not supported for a number; {advice}"))
        };
        let parts = Some(source).filter(|_| source.len() <= MAX_TEMPLATE_BYTES).and_then(|it| FORM.captures(it));
        let parts = parts.ok_or_else(refused)?;
        let part = |index| parts.get(index).map_or("", |part| part.as_str());
        let compact = !part(1).is_empty();
        let blank = if compact { "" } else { " " };
        let signs = match (part(3).is_empty(), &*part(6).to_ascii_uppercase()) {
            (true, "") => [(blank, ""), ("-", "")],
            (false, "") => [("+", ""), ("-", "")],
            (true, "MI") => [("", blank), ("", "-")],
            (true, "S") if !compact => [("", "+"), ("", "-")],
            (true, "PR") if !compact => [(" ", " "), ("<", ">")],
            _ => return Err(refused()),
        };
        let (prefix, suffix) = (part(2).replace('"', ""), part(7).replace('"', ""));
        let (whole, fraction) = (part(4).replace(['G', 'g'], ","), part(5).to_owned());
        Ok(Template { source: source.to_owned(), compact, prefix, whole, fraction, signs, suffix })
    }

    /// `number` has as many places as the template.
    fn fill(&self, number: &str) -> String {
        let (before, after) = self.signs[usize::from(number.starts_with('-'))];
        let (whole, fraction) = self.digits(number.trim_start_matches('-'));
        // From the right, until the digits are used up.
        let mut digits = whole.chars().rev().peekable();
        let place = |position| if position == ',' { digits.peek().map(|_| ',') } else { digits.next() };
        let reversed: String = self.whole.chars().rev().map_while(place).collect();
        let whole: String = reversed.chars().rev().collect();
        let padding = if self.compact { 0 } else { self.whole.len() - whole.len() };
        let point = if self.fraction.is_empty() { "" } else { "." };
        format!("{}{:padding$}{before}{whole}{point}{fraction}{after}{}", self.prefix, "", self.suffix)
    }

    /// The digits to show before and after the point.
    fn digits(&self, number: &str) -> (String, String) {
        let (whole, mut fraction) = number.split_once('.').unwrap_or((number, ""));
        let count_digits = |positions: &str| positions.matches(['9', '0']).count();
        if whole.len() > count_digits(&self.whole) {
            return ("#".repeat(count_digits(&self.whole)), "#".repeat(fraction.len()));
        }
        if self.compact {
            fraction = &fraction[..fraction.trim_end_matches('0').len().max(self.fraction.trim_end_matches('9').len())];
        }
        let whole = if whole == "0" && !fraction.is_empty() { "" } else { whole };
        let width = count_digits(self.whole.trim_start_matches(['9', ',']));
        (format!("{whole:0>width$}"), fraction.to_owned())
    }
}
