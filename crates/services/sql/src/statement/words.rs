//! Reads a statement word by word.

use sqlparser::tokenizer::Token;

/// PostgreSQL cuts longer names.
const MAX_NAME_BYTES: usize = 63;

/// The part of a statement that has not been read yet. A method that does not find what it is asked for reads nothing.
#[derive(Clone, Copy)]
pub(super) struct Words<'a> {
    /// The whole message.
    pub text: &'a str,
    pub rest: &'a [Placed<'a>],
}

/// A token, and the bytes of the message that it spans.
pub(super) struct Placed<'a> {
    pub token: &'a Token,
    pub start: usize,
    pub end: usize,
}

impl<'a> Words<'a> {
    /// Reads `phrase`, which is keywords and signs with spaces between them, if it comes next.
    pub fn take(&mut self, phrase: &str) -> bool {
        let mut rest = self.rest.iter();
        let is_next = phrase.split(' ').all(|expected| match rest.next() {
            Some(Placed { token: Token::Word(word), .. }) => {
                word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected)
            }
            sign => sign.is_some_and(|sign| &self.text[sign.start..sign.end] == expected),
        });
        if is_next {
            self.rest = rest.as_slice();
        }
        is_next
    }

    /// Reads the first of `phrases` that comes next.
    pub fn take_any<'p>(&mut self, phrases: &[&'p str]) -> Option<&'p str> {
        phrases.iter().copied().find(|phrase| self.take(phrase))
    }

    pub fn expect(&mut self, phrase: &str) -> Option<()> {
        self.take(phrase).then_some(())
    }

    pub fn end(&self) -> Option<()> {
        self.rest.is_empty().then_some(())
    }

    pub fn read<T>(&mut self, read: impl FnOnce(&Token) -> Option<T>) -> Option<T> {
        let value = read(self.rest.first()?.token)?;
        self.rest = &self.rest[1..];
        Some(value)
    }

    pub fn name(&mut self) -> Option<String> {
        self.read(|token| {
            let Token::Word(word) = token else { return None };
            let name = &word.value[..word.value.floor_char_boundary(MAX_NAME_BYTES)];
            Some(if word.quote_style.is_some() { name.into() } else { name.to_ascii_lowercase() })
        })
    }

    pub fn string(&mut self) -> Option<String> {
        self.read(|token| match token {
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Some(text.clone()),
            Token::DollarQuotedString(text) => Some(text.value.clone()),
            _ => None,
        })
    }

    /// With its sign.
    pub fn number(&mut self) -> Option<String> {
        let mut ahead = *self;
        let sign = if ahead.take_any(&["-", "+"]) == Some("-") { "-" } else { "" };
        let number = ahead.read(|token| matches!(token, Token::Number(..)).then(|| format!("{sign}{token}")))?;
        *self = ahead;
        Some(number)
    }

    /// A string, a number or a name.
    pub fn value(&mut self) -> Option<String> {
        self.string().or_else(|| self.number()).or_else(|| self.name())
    }

    /// One or more of what `item` reads, with `separator` between them.
    pub fn list<T>(&mut self, separator: &str, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.take(separator) {
            items.push(item(self)?);
        }
        Some(items)
    }

    /// What is inside the parentheses that come next.
    pub fn parenthesized(&mut self) -> Option<Words<'a>> {
        let mut ahead = *self;
        ahead.expect("(")?;
        let inside = ahead.until(&Token::RParen);
        ahead.expect(")")?;
        *self = ahead;
        Some(inside)
    }

    /// Reads up to the first `stop` that is not in parentheses or brackets, or else to the end.
    pub fn until(&mut self, stop: &Token) -> Words<'a> {
        let mut depth = 0;
        let length = self.rest.iter().position(|it| {
            let is_stop = depth == 0 && it.token == stop;
            depth += i32::from(matches!(it.token, Token::LParen | Token::LBracket));
            depth -= i32::from(matches!(it.token, Token::RParen | Token::RBracket));
            is_stop
        });
        let (read, rest) = self.rest.split_at(length.unwrap_or(self.rest.len()));
        self.rest = rest;
        Words { text: self.text, rest: read }
    }

    /// The text of each part between commas.
    pub fn parts(mut self) -> Option<Vec<&'a str>> {
        self.list(",", |words| words.until(&Token::Comma).as_written())
    }

    /// The text of a name with its schema, if it has one.
    pub fn table(&mut self) -> Option<&'a str> {
        let before = self.rest;
        self.list(".", Self::name)?;
        Words { text: self.text, rest: &before[..before.len() - self.rest.len()] }.as_written()
    }

    /// The text of all that is left, unless that is nothing.
    pub fn as_written(&self) -> Option<&'a str> {
        Some(&self.text[self.rest.first()?.start..self.rest.last()?.end])
    }
}
