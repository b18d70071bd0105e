use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// No topic, and no table with its schema, has a longer name.
pub(crate) const LONGEST_NAME: usize = 255;

/// Something that a user may do. None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Right {
    /// Append records to the log's topics.
    Produce,
    /// Read the log, query the ledger, and look at the cluster.
    Read,
    /// Change the cluster, its topics, and its holds on retention.
    Administer,
}

/// A right, for everything or for the topics and tables whose names fit a pattern. It is written `read` or `read:feeder_*`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Grant {
    right: Right,
    pattern: Option<String>,
}

/// All that a user has been granted. Clones are cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Grant>", into = "Vec<Grant>")]
pub struct Rights {
    /// A bit for each right that is granted for everything.
    whole: u8,
    /// The grants of the other rights.
    limited: Option<Arc<[Grant]>>,
}

const EVERY_RIGHT: [Right; 3] = [Right::Produce, Right::Read, Right::Administer];

impl Rights {
    /// What the cluster's own machines have, and everybody in a cluster without credentials.
    pub const ALL: Rights = Rights { whole: 0b111, limited: None };

    /// Whether `right` is granted for everything.
    pub fn allow(&self, right: Right) -> bool {
        self.whole & (1 << right as u8) != 0
    }

    /// Whether it is granted for anything.
    pub fn allow_some(&self, right: Right) -> bool {
        self.allow(right) || self.patterns(right).next().is_some()
    }

    /// Whether it is granted for the topic or table `name`.
    pub fn allow_on(&self, right: Right, name: &str) -> bool {
        self.allow(right) || self.patterns(right).any(|pattern| fits(name, pattern))
    }

    /// Whether any right is.
    pub fn concern(&self, name: &str) -> bool {
        EVERY_RIGHT.into_iter().any(|right| self.allow_on(right, name))
    }

    fn patterns(&self, right: Right) -> impl Iterator<Item = &str> {
        self.limited().iter().filter(move |grant| grant.right == right).flat_map(|grant| grant.pattern.as_deref())
    }

    fn limited(&self) -> &[Grant] {
        self.limited.as_deref().unwrap_or_default()
    }
}

/// In a pattern, `*` stands for any text.
fn fits(name: &str, pattern: &str) -> bool {
    let Some((start, rest)) = pattern.split_once('*') else { return name == pattern };
    let (middle, end) = rest.rsplit_once('*').unwrap_or(("", rest));
    let between = name.strip_prefix(start).and_then(|name| name.strip_suffix(end));
    between.and_then(|name| middle.split('*').try_fold(name, |name, part| Some(name.split_once(part)?.1))).is_some()
}

impl From<Right> for Grant {
    fn from(right: Right) -> Grant {
        Grant { right, pattern: None }
    }
}

impl<G: Into<Grant>> FromIterator<G> for Rights {
    fn from_iter<I: IntoIterator<Item = G>>(grants: I) -> Rights {
        let mut grants = Vec::from_iter(grants.into_iter().map(G::into));
        let bare = grants.iter().filter(|grant| grant.pattern.is_none());
        let whole = Rights { whole: bare.fold(0, |bits, grant| bits | (1 << grant.right as u8)), limited: None };
        grants.retain(|grant| !whole.allow(grant.right));
        grants.sort();
        grants.dedup();
        Rights { limited: (!grants.is_empty()).then(|| grants.into()), ..whole }
    }
}

impl From<Vec<Grant>> for Rights {
    fn from(grants: Vec<Grant>) -> Rights {
        grants.into_iter().collect()
    }
}

impl From<Rights> for Vec<Grant> {
    fn from(rights: Rights) -> Vec<Grant> {
        let whole = EVERY_RIGHT.into_iter().filter(|&right| rights.allow(right));
        whole.map(Grant::from).chain(rights.limited().iter().cloned()).collect()
    }
}

impl fmt::Display for Rights {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&Vec::from_iter(Vec::from(self.clone()).into_iter().map(String::from)).join(","))
    }
}

impl fmt::Display for Right {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Right::Produce => "produce",
            Right::Read => "read",
            Right::Administer => "administer",
        })
    }
}

impl From<Grant> for String {
    fn from(Grant { right, pattern }: Grant) -> String {
        pattern.map_or_else(|| right.to_string(), |pattern| format!("{right}:{pattern}"))
    }
}

impl TryFrom<String> for Grant {
    type Error = String;

    fn try_from(text: String) -> Result<Grant, String> {
        text.parse()
    }
}

impl FromStr for Grant {
    type Err = String;

    fn from_str(text: &str) -> Result<Grant, String> {
        let (name, pattern) = text.split_once(':').map_or((text, None), |(name, pattern)| (name, Some(pattern.trim())));
        let right = EVERY_RIGHT.into_iter().find(|right| right.to_string() == name.trim()).ok_or_else(|| {
            format!(
                "`{}` is not a right: choose from produce, read and administer. Give each name its own, as in \
                 read:bills,read:intervals",
                name.trim()
            )
        })?;
        let Some(pattern) = pattern.filter(|pattern| *pattern != "*") else { return Ok(right.into()) };
        if right == Right::Administer {
            return Err("`administer` cannot be limited to some topics or tables".into());
        } else if !(1..=LONGEST_NAME).contains(&pattern.len()) || pattern.contains(char::is_control) {
            return Err(format!(
                "after `{right}:` comes a name of 1 to {LONGEST_NAME} bytes, in which * stands for any text"
            ));
        }
        Ok(Grant { right, pattern: Some(pattern.to_owned()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rights(text: &str) -> Result<Rights, String> {
        text.split(',').map(str::parse::<Grant>).collect()
    }

    #[test]
    fn every_short_pattern_fits_just_the_names_that_its_definition_says() {
        fn by_definition(name: &[u8], pattern: &[u8]) -> bool {
            match pattern.split_first() {
                None => name.is_empty(),
                Some((b'*', rest)) => (0..=name.len()).any(|taken| by_definition(&name[taken..], rest)),
                Some((first, rest)) => name.first() == Some(first) && by_definition(&name[1..], rest),
            }
        }
        let all = |letters: &str| {
            let mut texts = vec![String::new()];
            for at in 0.. {
                if texts[at].len() == 5 {
                    break;
                }
                texts.extend(Vec::from_iter(letters.chars().map(|letter| format!("{}{letter}", texts[at]))));
            }
            texts
        };
        for (name, pattern) in all("ab").iter().flat_map(|name| all("ab*").into_iter().map(move |it| (name, it))) {
            assert_eq!(fits(name, &pattern), by_definition(name.as_bytes(), pattern.as_bytes()), "{name} {pattern}");
        }
    }

    #[test]
    fn a_limited_right_is_not_the_whole_one() {
        let limited = rights("read:feeder_*, produce : readings,read:bills,read:bills").unwrap();
        assert_eq!(limited.to_string(), "produce:readings,read:bills,read:feeder_*");
        assert!(limited.allow_some(Right::Read) && !limited.allow(Right::Read));
        assert!(limited.allow_on(Right::Read, "feeder_7") && limited.allow_on(Right::Produce, "readings"));
        assert!(!limited.allow_on(Right::Read, "readings") && !limited.allow_on(Right::Read, "bills2"));
        assert_eq!(rights("read:*,read:bills,produce,administer"), Ok(Rights::ALL));
        for wrong in
            ["", "read:", "bills", "Read", "administer:bills", "read:a\nb", &format!("read:{}", "a".repeat(256))]
        {
            assert!(rights(wrong).is_err(), "{wrong}");
        }
    }
}
