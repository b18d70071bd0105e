//! Describes a plan for people: each step, what it keeps, and which of that grows without bound.

use std::fmt::Write;

use weir_dialect::{Formula, quote_identifier};

use crate::clocks::Deadline;
use crate::operators::{Aggregate, Function, Gate, Join, Numbering, Operator, Rank};
use crate::plan::{Node, Plan, Relation, RelationKind, Source, Start, Watermark};

const LONGEST_NAME: usize = 60;
const NEVER_DELETED: &str = "Its source never deletes a record, and no watermark closes this key";
const SINK_KEEPS: &str = "It needs them to send only the difference after an upgrade, so no watermark frees them";

/// What is said of one node.
#[derive(Clone, Default)]
struct Described {
    /// What later steps call it.
    label: String,
    /// Of its columns.
    names: Vec<String>,
    /// What its rows multiply with, if nothing ever takes them away, such as "every record of events".
    growth: Option<String>,
    /// Empty if it only picks columns.
    step: String,
    keeps: Option<String>,
    /// What its state grows with, and what to do about that.
    unbounded: Option<(String, &'static str)>,
}

impl Described {
    fn rename(&mut self, names: Vec<String>) {
        for (old, new) in self.names.iter().zip(&names).filter(|(old, _)| old.ends_with(')')) {
            let texts = self.growth.iter_mut().chain(self.unbounded.iter_mut().map(|(text, _)| text));
            texts.for_each(|text| *text = text.replace(old, new));
        }
        self.names = names;
    }
}

impl Plan {
    /// What `weir explain` prints.
    pub fn explain(&self) -> String {
        let (mut described, mut steps) = (Vec::<Described>::new(), 0);
        for (position, node) in self.nodes.iter().enumerate() {
            let mut own = describe(node, &Vec::from_iter(node.inputs.iter().map(|&input| &described[input])));
            if !own.step.is_empty() {
                steps += 1;
                own.label = format!("#{steps}");
            }
            if let Some(relation) = self.relations.iter().find(|it| it.node == position) {
                own.rename(names_of(relation));
            }
            own.names.iter_mut().for_each(shorten);
            described.push(own);
        }
        let (mut text, mut unbounded) = (String::new(), String::new());
        let all = Vec::from_iter(self.nodes.iter().zip(&described).filter(|(_, it)| !it.step.is_empty()));
        for steps in all.chunk_by(|(a, _), (b, _)| a.owner == b.owner) {
            let owner = quote_identifier(&steps[0].0.owner);
            _ = writeln!(text, "{owner}");
            for (_, Described { label, step, keeps, unbounded: growth, .. }) in steps {
                _ = writeln!(text, "  {label:4} {step}");
                keeps.iter().for_each(|keeps| _ = writeln!(text, "       keeps {keeps}"));
                growth.iter().for_each(|(it, advice)| {
                    _ = writeln!(unbounded, "  {label:4} of {owner} grows with {it}. {advice}.")
                });
            }
        }
        text += "\nTables in the ledger\n";
        for view in self.relations.iter().filter(|it| it.kind == RelationKind::MaterializedView) {
            let (name, names) = (quote_identifier(&view.name), names_of(view));
            let key = match view.key.as_deref() {
                None => "rows may repeat".into(),
                Some([]) => "at most one row".into(),
                Some(key) => format!("one row for each {}", tuple(&picked(&names, key))),
            };
            _ = writeln!(text, "  {name} ({}) from {}: {key}", names.join(", "), described[view.node].label);
            if let (None, Some(growth)) = (&view.key, &described[view.node].growth)
                && view.deadline.is_none()
            {
                let advice = "Give it a key, or select a time that has a watermark";
                _ = writeln!(unbounded, "  {name} counts the copies of each row, which grows with {growth}. {advice}.");
            }
            let is_needed = self.needed_by([view.node]);
            for (node, source) in self.sources().filter(|(node, _)| is_needed[*node]) {
                let (name, start) = (quote_identifier(&self.nodes[node].owner), source.start.as_ref());
                start.iter().for_each(|it| _ = writeln!(text, "       has {name} only from {}", it.option().1));
            }
            for sink in self.sinks.iter().filter(|sink| sink.view == view.name) {
                let own = quote_identifier(&sink.name);
                _ = writeln!(text, "       the sink {own} writes its changes to the topic {}", sink.topic);
                if let Some(growth) = &described[view.node].growth {
                    _ = writeln!(
                        unbounded,
                        "  the sink {own} keeps each row of {name}, which grows with {growth}. {SINK_KEEPS}."
                    );
                }
            }
        }
        text += if unbounded.is_empty() {
            "\nNo state grows without bound.\n"
        } else {
            "\nState that grows without bound\n"
        };
        // Names and constants are the user's, and must not drive a terminal.
        (text + &unbounded).replace(|it: char| it.is_control() && it != '\n', "\u{fffd}")
    }
}

fn describe(node: &Node, inputs: &[&Described]) -> Described {
    let first = inputs.first().map_or_else(Described::default, |it| (*it).clone());
    let Described { label, names, .. } = &first;
    let growth = inputs.iter().find_map(|it| it.growth.clone());
    let same = Described { label: label.clone(), names: names.clone(), growth, ..Default::default() };
    match &*node.operator {
        Operator::Source(source) => describe_source(source, &node.owner),
        Operator::Constant { rows, .. } => {
            let names = (1..=node.types.len()).map(|number| format!("column{number}")).collect();
            Described { step: format!("constant rows: {}", rows.len()), names, ..same }
        }
        Operator::Latest(key) => Described {
            step: format!("take the latest record of {label} for each {}", tuple(&picked(names, key))),
            keeps: Some("each key's row, and the key alone once that is deleted".into()),
            growth: None,
            unbounded: Some((format!("each new {}", tuple(&picked(names, key))), "For events, use dedup_by instead")),
            ..same
        },
        Operator::Project(values) => {
            let computed =
                Vec::from_iter(values.iter().filter(|it| it.as_column().is_none()).map(|it| it.describe(names)));
            let computed = Vec::from_iter(computed.into_iter().filter(|it| !names.contains(it)));
            let step = if computed.is_empty() {
                String::new()
            } else {
                format!("compute {} from {label}", computed.join(", "))
            };
            let name = |it: String| if it.contains(' ') && !it.ends_with([')', '"']) { format!("({it})") } else { it };
            Described { step, names: all(values, names).into_iter().map(name).collect(), ..same }
        }
        Operator::Filter(condition) => {
            Described { step: format!("filter {label} by {}", condition.describe(names)), ..same }
        }
        Operator::Inherited(_) => {
            Described { step: format!("take {label} as it is, though it may lack records"), ..same }
        }
        Operator::Union => Described {
            step: format!("unite {}", Vec::from_iter(inputs.iter().map(|it| &*it.label)).join(", ")),
            ..same
        },
        Operator::Gate(gate) => describe_gate(*gate, &node.deadlines, same),
        Operator::Join(join) => describe_join(join, &node.deadlines, inputs, same),
        Operator::Threshold(threshold) => {
            let [value, bound] = [0, 1].map(|side| threshold.values[side].describe(&inputs[side].names));
            let sign =
                [["<", "<="], [">", ">="]][usize::from(threshold.passes_above)][usize::from(threshold.passes_equal)];
            Described {
                step: format!("filter {label} by {value} {sign} {bound} of {}", inputs[1].label),
                keeps: Some(format!("all rows of {label}, in order, on one worker")),
                unbounded: same.growth.clone().map(|it| (it, "Group or filter the rows first")),
                ..same
            }
        }
        Operator::Aggregate(aggregate) => {
            freeing(node, &all(aggregate.keys(), names), describe_aggregate(aggregate, same))
        }
        Operator::Rank(rank) => freeing(node, &all(rank.partition(), names), describe_rank(rank, same)),
    }
}

/// Adds what a `node` that is partitioned by these `keys` frees.
fn freeing(node: &Node, keys: &[String], mut described: Described) -> Described {
    if let Some((deadline, keeps)) = node.deadlines.last().zip(described.keeps.as_mut()) {
        _ = write!(keeps, ", until the watermark closes {}", deadline.value.describe(keys));
        described.unbounded = None;
    }
    described
}

fn describe_gate(gate: Gate, deadlines: &[Deadline], input: Described) -> Described {
    let Deadline { value, frontier, is_inclusive, .. } = &deadlines[0];
    let sign = [[">=", ">"], ["<", "<="]][usize::from(gate == Gate::Opens)][usize::from(*is_inclusive)];
    let step = match deadlines[0].reads_now() {
        true => {
            let (value, bound) = (value.describe(&input.names), frontier.0[0].1.describe(&["now()".into()]));
            format!("filter {} by {value} {sign} {bound}", input.label)
        }
        false => format!("take the rows of {} that are final", input.label),
    };
    match gate {
        Gate::Opens => Described { step, keeps: Some("each row until it passes".into()), ..input },
        Gate::Closes => Described { step, keeps: Some("each row while it passes".into()), growth: None, ..input },
    }
}

fn describe_source(source: &Source, name: &str) -> Described {
    let names = Vec::from_iter(source.columns.iter().map(|it| quote_identifier(&it.name)));
    let keeps = source.dedup.as_ref().map(|dedup| {
        let seconds = dedup.horizon.as_secs_f64();
        let (length, unit) =
            [(86_400.0, "d"), (3600.0, "h")].into_iter().find(|it| seconds % it.0 == 0.0).unwrap_or((1.0, "s"));
        format!("each {} for {} {unit}, to drop repeats", tuple(&picked(&names, &dedup.columns)), seconds / length)
    });
    let growth = Some(format!("every record of {}", quote_identifier(name)));
    let mut step = format!("read the topic {}", source.topic);
    source.start.iter().map(Start::option).for_each(|(name, value)| _ = write!(step, ", with {name} = '{value}'"));
    step += if source.allows_compaction { ", but for what compaction has removed" } else { "" };
    if let Some(Watermark { column, delay, idle_after }) = source.watermark {
        _ = write!(
            step,
            ", with a watermark {} s behind {}, which a partition without records holds ",
            delay as f64 / 1e6,
            names[column]
        );
        step += &idle_after.map_or("for ever".into(), |it| format!("for {} s", it.as_secs_f64()));
    }
    Described { step, names, keeps, growth, ..Default::default() }
}

fn describe_join(join: &Join, deadlines: &[Deadline], inputs: &[&Described], same: Described) -> Described {
    let kind = [["", "right "], ["left ", "full "]][usize::from(join.pads[0])][usize::from(join.pads[1])];
    let [left, right] = [0, 1].map(|side| all(&join.keys[side], &inputs[side].names));
    let names = [&inputs[0].names[..], &inputs[1].names].concat();
    let mut step = format!("{kind}join {} and {}", inputs[0].label, inputs[1].label);
    if !left.is_empty() {
        _ = write!(step, " on {} = {}", tuple(&left), tuple(&right));
    }
    join.condition.iter().for_each(|condition| _ = write!(step, " where {}", condition.describe(&names)));
    let place =
        if left.is_empty() { ", on one worker. With no key, each change meets all rows of the other side" } else { "" };
    let deadline =
        |side: usize| deadlines.iter().find(|it| it.input == side).map(|it| it.value.describe(&inputs[side].names));
    let until =
        |side: usize| Some(format!(", those of {} until the watermark passes {}", inputs[side].label, deadline(side)?));
    let keeps = format!("the rows of both sides{}{place}", String::from_iter((0..2).filter_map(until)));
    let growth = (0..2).filter(|&side| deadline(side).is_none()).find_map(|side| inputs[side].growth.clone());
    let advice = "A coarser GROUP BY before the join keeps less, and so does a range of times that have watermarks";
    Described { step, names, keeps: Some(keeps), unbounded: growth.map(|it| (it, advice)), ..same }
}

fn describe_aggregate(aggregate: &Aggregate, input: Described) -> Described {
    let keys = all(aggregate.keys(), &input.names);
    let calls = aggregate.calls.iter().zip(all(aggregate.arguments(), &input.names)).map(|(call, argument)| {
        let name = match call.function {
            Function::Count | Function::CountToOne => "count",
            Function::Sum => "sum",
            Function::Average => "avg",
            Function::Least | Function::Only if call.function == Function::Only || keys.contains(&argument) => {
                return argument;
            }
            Function::Greatest => "max",
            _ => "min",
        };
        let distinct = if call.keeps_values && !call.function.picks() { "DISTINCT " } else { "" };
        format!("{name}({distinct}{})", if name == "count" && argument == "1" { "*" } else { &argument })
    });
    let calls = Vec::from_iter(calls);
    let bags = calls.iter().zip(&aggregate.calls).filter(|(name, call)| call.keeps_values && !keys.contains(name));
    let bags = Vec::from_iter(bags.map(|(name, _)| &**name)).join(", ");
    let mut step = if keys.is_empty() {
        format!("total {}", input.label)
    } else {
        format!("group {} by {}", input.label, keys.join(", "))
    };
    let mut keeps = String::from(if keys.is_empty() { "one row" } else { "one row for each group" });
    if !calls.is_empty() {
        _ = write!(step, ": {}", calls.join(", "));
    }
    if !bags.is_empty() {
        _ = write!(keeps, ", and each distinct value for {bags}");
    }
    let growth = growth_by(&keys, &input);
    let unbounded = match bags.is_empty() {
        true => growth.clone().map(|it| (it, NEVER_DELETED)),
        false => input.growth.map(|it| (it, "Leave DISTINCT, min and max to the query that reads the view")),
    };
    Described { step, names: [keys, calls].concat(), keeps: Some(keeps), growth, unbounded, label: input.label }
}

fn describe_rank(rank: &Rank, mut input: Described) -> Described {
    let keys = all(&rank.keys, &input.names);
    let (partition, sorted_by) = keys.split_at(rank.partition().len());
    let order = sorted_by
        .iter()
        .zip(&rank.order)
        .map(|(key, (descends, _))| key.clone() + if *descends { " DESC" } else { "" });
    let mut step = format!("take the first {} of {}", rank.most, input.label);
    if !sorted_by.is_empty() {
        _ = write!(step, " by {}", Vec::from_iter(order).join(", "));
    }
    if !partition.is_empty() {
        _ = write!(step, " for each {}", tuple(partition));
    }
    let growth = growth_by(partition, &input);
    let (keeps, unbounded) = match rank.input_only_adds {
        true => ("those rows", growth.clone().map(|it| (it, NEVER_DELETED))),
        false => (
            "all rows, in order",
            input.growth.map(|it| (it, "Use ORDER BY and LIMIT in the query that reads the view")),
        ),
    };
    input.names.push(if rank.numbering == Numbering::RowNumber { "row_number" } else { "rank" }.into());
    Described { step, names: input.names, keeps: Some(keeps.into()), growth, unbounded, label: input.label }
}

/// That of a relation with a few rows for each value of `keys`.
fn growth_by(keys: &[String], input: &Described) -> Option<String> {
    input.growth.as_ref().filter(|_| !keys.is_empty()).map(|_| format!("each new {}", tuple(keys)))
}

fn all(values: &[Formula], names: &[String]) -> Vec<String> {
    values.iter().map(|value| value.describe(names)).collect()
}

fn names_of(relation: &Relation) -> Vec<String> {
    relation.schema.fields().iter().map(|field| quote_identifier(field.name())).collect()
}

fn picked(names: &[String], columns: &[usize]) -> Vec<String> {
    columns.iter().map(|&column| names[column].clone()).collect()
}

fn tuple(names: &[String]) -> String {
    if let [name] = names { name.clone() } else { format!("({})", names.join(", ")) }
}

fn shorten(name: &mut String) {
    if let Some((end, _)) = name.char_indices().nth(LONGEST_NAME) {
        name.replace_range(end.., "…)");
    }
}
