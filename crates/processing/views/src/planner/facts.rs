//! What is known of a node's rows: whether any is ever taken back, and which columns tell them apart.
//!
//! Each value that a row has, or had on its way, is a numbered *variable*, and so is the row's identity. A *rule* says
//! that rows which agree in some variables agree in others. A key is a set of columns from which the identity follows.

use weir_dialect::Formula;

use crate::operators::{Aggregate, Function, Join, Numbering, Operator};
use crate::plan::Node;

/// Views that join views with themselves double the rules each time. Beyond this, all are forgotten.
const MOST_RULES: usize = 300;

#[derive(Clone)]
pub(super) struct Facts {
    /// It never takes a row back, so those after it need not keep what only a deletion would bring to light.
    pub only_adds: bool,
    columns: Vec<usize>,
    origins: Vec<Origin>,
    identity: usize,
    variables: usize,
    rules: Vec<(Vec<usize>, Vec<usize>)>,
}

/// Where a column's value comes from. A key prefers the first of these.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Row,
    /// An aggregate that may be how a group shows its key, as one of `numeric`s does.
    Group,
    Aggregate,
}

impl Facts {
    /// `known` has the facts of the nodes before it.
    pub fn of(node: &Node, known: &[Facts]) -> Self {
        let (input, unknown) = (|number: usize| known[node.inputs[number]].clone(), || Self::unknown(node.types.len()));
        let (facts, keeps_adding) = match &*node.operator {
            Operator::Source(_) | Operator::Constant { .. } | Operator::Union => (unknown(), true),
            Operator::Filter(_) | Operator::Inherited(_) => (input(0), true),
            Operator::Threshold(_) | Operator::Gate(_) => (input(0), false),
            Operator::Latest(key) => {
                let mut facts = unknown();
                facts.rules.push((key.clone(), vec![facts.identity]));
                (facts, false)
            }
            Operator::Project(values) => {
                let mut facts = input(0);
                facts.columns = facts.variables_of(values);
                (facts, true)
            }
            Operator::Join(join) => (Self::joined(join, [input(0), input(1)]), join.pads == [false; 2]),
            Operator::Aggregate(aggregate) => (input(0).grouped(aggregate), aggregate.calls.is_empty()),
            Operator::Rank(rank) => {
                let mut facts = input(0);
                let (mut place, number) =
                    (facts.variables_of(rank.partition()), facts.follows_from(vec![facts.identity]));
                facts.columns.push(number);
                place.extend((rank.most > 1).then_some(number));
                facts.rules.extend((rank.numbering == Numbering::RowNumber).then(|| (place, vec![facts.identity])));
                (facts, false)
            }
        };
        let only_adds = keeps_adding && node.inputs.iter().all(|&input| known[input].only_adds);
        Self {
            only_adds,
            origins: origins_of(node, &facts, known),
            ..if facts.rules.len() > MOST_RULES { unknown() } else { facts }
        }
    }

    /// Columns that tell the rows apart, and of which none can be left out. It avoids aggregates, and prefers
    /// early ones.
    pub fn key(&self) -> Option<Vec<usize>> {
        let is_key =
            |key: &Vec<usize>| self.implies(&Vec::from_iter(key.iter().map(|&it| self.columns[it])), self.identity);
        let mut key = Some(Vec::from_iter(0..self.columns.len())).filter(is_key)?;
        let mut best_first = key.clone();
        best_first.sort_by_key(|&column| self.origins[column]);
        for column in best_first.into_iter().rev() {
            key = Some(Vec::from_iter(key.iter().copied().filter(|it| *it != column))).filter(is_key).unwrap_or(key);
        }
        Some(key)
    }

    fn unknown(width: usize) -> Self {
        let (columns, identity) = (Vec::from_iter(0..width), width);
        Self {
            only_adds: false,
            rules: vec![(vec![identity], columns.clone())],
            columns,
            origins: Vec::new(),
            identity,
            variables: width + 1,
        }
    }

    fn joined(join: &Join, mut sides: [Facts; 2]) -> Self {
        let keys = [0, 1].map(|side| sides[side].variables_of(&join.keys[side]));
        let is_unique = [0, 1].map(|side| sides[side].implies(&keys[side], sides[side].identity));
        // A NULL that pads a row cannot be told from one of the side's own, so that side's rules no longer hold.
        let [mut facts, right] = [0, 1].map(|side| match join.pads[1 - side] {
            true => Self::unknown(join.widths[side]),
            false => sides[side].clone(),
        });
        let offset = facts.variables;
        let shifted = |variables: &[usize]| Vec::from_iter(variables.iter().map(|it| it + offset));
        facts.variables += right.variables;
        facts.columns.extend(shifted(&right.columns));
        facts.rules.extend(right.rules.iter().map(|(given, known)| (shifted(given), shifted(known))));
        let both = vec![facts.identity, right.identity + offset];
        facts.identity = facts.follows_from(both.clone());
        facts.rules.push((vec![facts.identity], both.clone()));
        match join.pads {
            [false, false] => {
                let pairs = keys[0].iter().copied().zip(shifted(&keys[1]));
                facts
                    .rules
                    .extend(pairs.flat_map(|(left, right)| [(vec![left], vec![right]), (vec![right], vec![left])]));
            }
            [true, false] if is_unique[1] => facts.rules.push((vec![both[0]], vec![facts.identity])),
            [false, true] if is_unique[0] => facts.rules.push((vec![both[1]], vec![facts.identity])),
            _ => {}
        }
        // The key then decides which row it is joined to, or that it is padded.
        match (join.pads, &join.condition) {
            ([true, false], None) if is_unique[1] => facts.rules.push((keys[0].clone(), vec![both[1]])),
            ([false, true], None) if is_unique[0] => facts.rules.push((shifted(&keys[1]), vec![both[0]])),
            _ => {}
        }
        facts
    }

    /// The input's variables become those of one row of each group, so its rules still hold.
    fn grouped(mut self, aggregate: &Aggregate) -> Self {
        let (keys, arguments) = (self.variables_of(aggregate.keys()), self.variables_of(aggregate.arguments()));
        let origins = aggregate.calls.iter().zip(&arguments).map(|(call, &argument)| {
            let gives_key = keys.iter().any(|&key| self.rules.contains(&(vec![argument], vec![key])));
            if gives_key && call.function == Function::Least { Origin::Group } else { Origin::Aggregate }
        });
        self.origins = keys.iter().map(|_| Origin::Row).chain(origins).collect();
        let fixed_by = |argument| Vec::from_iter(keys.iter().copied().filter(|&key| self.implies(&[argument], key)));
        let fixed = Vec::from_iter(arguments.into_iter().map(fixed_by));
        self.identity = self.follows_from(keys.clone());
        self.rules.push((vec![self.identity], keys.clone()));
        self.columns = keys;
        for (call, fixed) in aggregate.calls.iter().zip(fixed) {
            let result = self.follows_from(vec![self.identity]);
            self.columns.push(result);
            // That is how a group of `numeric`s shows its key.
            self.rules.extend((call.function.picks() && !fixed.is_empty()).then(|| (vec![result], fixed)));
        }
        self
    }

    fn variables_of(&mut self, values: &[Formula]) -> Vec<usize> {
        let variable = |value: &Formula| match value.as_column() {
            Some(column) => self.columns[column],
            None => self.follows_from(value.columns().iter().map(|&column| self.columns[column]).collect()),
        };
        values.iter().map(variable).collect()
    }

    fn follows_from(&mut self, given: Vec<usize>) -> usize {
        self.rules.push((given, vec![self.variables]));
        self.variables += 1;
        self.variables - 1
    }

    fn implies(&self, given: &[usize], wanted: usize) -> bool {
        let (mut is_known, mut unused) = (vec![false; self.variables], Vec::from_iter(&self.rules));
        given.iter().for_each(|&variable| is_known[variable] = true);
        loop {
            let before = unused.len();
            unused.retain(|(given, known)| {
                let applies = given.iter().all(|&variable| is_known[variable]);
                known.iter().for_each(|&variable| is_known[variable] |= applies);
                !applies
            });
            if is_known[wanted] || unused.len() == before {
                return is_known[wanted];
            }
        }
    }
}

fn origins_of(node: &Node, facts: &Facts, known: &[Facts]) -> Vec<Origin> {
    let inputs = Vec::from_iter(node.inputs.iter().flat_map(|&input| known[input].origins.iter().copied()));
    let of_value = |value: &Formula| value.columns().iter().map(|&column| inputs[column]).max().unwrap_or(Origin::Row);
    match &*node.operator {
        Operator::Project(values) => values.iter().map(of_value).collect(),
        Operator::Aggregate(_) => facts.origins.clone(),
        _ => inputs.iter().copied().chain(std::iter::repeat(Origin::Row)).take(node.types.len()).collect(),
    }
}
