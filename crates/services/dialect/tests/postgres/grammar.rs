//! Random text from a grammar.
//!
//! A rule is a name, `=`, and alternatives with `¦` between them. Each further line that is indented has more of them.
//! In an alternative, `‹name›` stands for a rule, `‹01..12›` for a number, `␣` for a space and `∅` for nothing.
//! A rule's first alternative must lead to an end. Repeat an alternative to make it likelier.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::IndexedRandom;

pub struct Grammar(BTreeMap<&'static str, Vec<&'static str>>);

impl Grammar {
    pub fn parse(text: &'static str) -> Grammar {
        let (mut rules, mut name) = (BTreeMap::<_, Vec<_>>::new(), "");
        for mut line in text.lines().filter(|line| !line.starts_with('#')) {
            if !line.is_empty() && !line.starts_with(' ') {
                (name, line) = line.split_once(" =").expect("a rule has a name");
            }
            rules.entry(name).or_default().extend(line.split('¦').map(str::trim).filter(|it| !it.is_empty()));
        }
        Grammar(rules)
    }

    /// Expands the rule `name`. From `depth` rules down, it takes only first alternatives.
    pub fn expand(&self, name: &str, depth: usize, random: &mut impl Rng) -> String {
        if let Some((low, high)) = name.split_once("..") {
            let number: u32 = random.random_range(low.parse().unwrap()..=high.parse().unwrap());
            return format!("{number:00$}", low.len());
        }
        let alternatives = &self.0[name];
        let mut rest = if depth == 0 { alternatives[0] } else { alternatives.choose(random).unwrap() };
        let mut text = String::new();
        while let Some((literal, after)) = rest.split_once('‹') {
            let rule;
            (rule, rest) = after.split_once('›').expect("a rule's name is closed");
            text += literal;
            text += &self.expand(rule, depth.saturating_sub(1), random);
        }
        (text + rest).replace('␣', " ").replace('∅', "")
    }
}
