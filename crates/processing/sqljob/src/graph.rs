//! Lays a plan out as a pipeline.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use weir::ledger::Ledger;
use weir::topics::Topics;
use weir::{Key, Pipeline, SideOutput, Stream};
use weir_engine::{BatchSetup, Maps};
use weir_sql::views::StoredView;
use weir_views::{Plan, Role};

use crate::catch_up::{CatchUp, Part};
use crate::clocks::JobClocks;
use crate::copying::Copying;
use crate::health::{self, Failed, Listed};
use crate::job::Output;
use crate::lending::{self, Loans};
use crate::lineage::Lineage;
use crate::order::{Order, keyed_topics};
use crate::read_by::reader_at_version_3;
use crate::reserve::Parts;
use crate::starts::Origins;
use crate::{publish, rejects, sightings, sink, source, steps, table, watermarks};

/// More would keep a barrier waiting.
const MOST_BUFFERED_BYTES: usize = 8 << 20;

/// What all parts need while they are laid out. A *part* is a node of the plan, or an [`Output`], numbered in that order.
pub(crate) struct Graph<'a> {
    pub pipeline: &'a Pipeline,
    pub plan: Rc<Plan>,
    pub catch_up: Rc<CatchUp>,
    pub loans: Rc<Loans>,
    pub clocks: Rc<JobClocks>,
    pub failures: SideOutput<Failed>,
    /// How much input each part with state may gather and net, before it works on that.
    pub buffer_bytes: usize,
    pub order: Order,
}

pub(crate) fn lay_out(
    pipeline: &Pipeline,
    parts: Parts,
    (partial_topics, once_keyed): (&BTreeSet<String>, &BTreeSet<String>),
    watermarks_table: Option<&String>,
    order: Order,
) {
    let (ledger, rejects) = (Ledger::new(pipeline), pipeline.side_output());
    let catch_up = CatchUp::new(pipeline, &parts, partial_topics, once_keyed, order);
    let (plan, outputs) = (Rc::new(parts.plan), parts.outputs);
    let shown = parts.serving.as_ref().unwrap_or(&plan);
    let buffers = outputs.len() + plan.nodes.iter().filter(|node| matches!(node.role(), Role::Keyed)).count();
    // A view's changes all wait for the barrier anyway, and the ledger's share of the memory is free until then.
    let memory = pipeline.environment().settings.memory_budget as usize;
    let (buffer_bytes, output_bytes) = ((memory / 8 / buffers).min(MOST_BUFFERED_BYTES), memory / 8 / outputs.len());
    // An upgrade may give any topic a primary key. But stamps cost every flush a query, so an added job waits for that.
    let may_need_order = pipeline.environment().meta.job().is_first() || !keyed_topics(&plan).is_empty();
    if order == Order::Stamps && may_need_order {
        pipeline.keep_order_of_log();
    }
    let graph = Graph {
        pipeline,
        plan: plan.clone(),
        catch_up: catch_up.clone(),
        loans: Rc::default(),
        clocks: Rc::new(JobClocks::new(pipeline, &plan, &catch_up)),
        failures: pipeline.side_output(),
        buffer_bytes,
        order,
    };

    if order == Order::Sightings {
        once_keyed.difference(&keyed_topics(&plan)).for_each(|topic| sightings::remember(&graph, topic));
    }
    let (mut streams, mut sources) = (Vec::new(), BTreeMap::new());
    let read = |sources: &mut BTreeMap<_, _>, part: usize, topic: &str| {
        if !sources.contains_key(&part) {
            sources.extend(source::read(&graph, topic, &rejects));
        }
    };
    let watermarks = watermarks_table.map(|table| watermarks::view_of(table));
    if !graph.clocks.is_empty() {
        plan.sources().for_each(|(part, source)| read(&mut sources, part, &source.topic));
    }
    if !graph.clocks.is_empty() || watermarks.is_some() {
        let rows = graph.clocks.lay_out(pipeline, watermarks::rows_of(shown));
        watermarks::write(rows, &ledger, watermarks.as_ref());
    }
    for (part, node) in plan.nodes.iter().enumerate() {
        let inputs = Vec::from_iter(node.inputs.iter().map(|&input| branch(&mut streams[input])));
        let changes = match node.role() {
            Role::Source(source) => {
                read(&mut sources, part, &source.topic);
                sources.remove(&part).expect("it reads that topic")
            }
            Role::Constant(rows) => steps::constant(&graph, part, rows),
            Role::Stateless => steps::stateless(&graph, part, inputs),
            Role::Keyed => steps::keyed(&graph, part, inputs),
        };
        streams.push(Some(lending::borrow(&graph, part, changes)));
    }
    rejects::listed(&graph, rejects.into_stream()).count_by(rejects::REJECTS, |_| "malformed").write_to(ledger.table());

    let (all, outputs) = (&outputs, || (plan.nodes.len()..).zip(&outputs));
    let sent =
        Vec::from_iter(outputs().map(|(part, it)| publish::send(&graph, part, it, branch(&mut streams[it.node]))));
    let views = outputs().filter(|(_, it)| it.topic.is_none() && !it.is_former && !it.is_staged);
    let read_by = |name| reader_at_version_3(shown, name).filter(|_| catch_up.is_third && !catch_up.is_fourth);
    let views = views.map(|(part, it)| (part, StoredView { read_by: read_by(&it.view.name), ..it.view.clone() }));
    let views = views.collect();
    // Workers of cluster version 1 have no such state.
    let lineage = (order != Order::Arrival).then(|| Lineage::new(pipeline));
    let origins = catch_up.is_third.then(|| Origins::of(pipeline, &plan, shown));
    let staged = outputs().filter(|(_, it)| it.is_staged).map(|(part, it)| (part, it.view.name.clone())).collect();
    let (failures, listed) = (graph.failures.into_stream(), Listed { views, watermarks, staged });
    let (health, judged) = health::judge(pipeline, (&catch_up, &graph.clocks), failures, listed, (lineage, origins));
    let mut judged = Some(judged);
    branch(&mut judged).write_to(ledger.table());
    let topics = all.iter().any(|it| it.topic.is_some() && !it.is_former).then(|| Topics::new(pipeline));
    let copying = Rc::new(Copying::new(&catch_up));
    for ((part, output), sent) in outputs().zip(sent) {
        // This puts the view in the stage in which its health is known.
        let sent = sent.merge(branch(&mut judged).flat_map(|_| None));
        let edits = publish::show(
            (&copying, &graph.loans, &graph.clocks),
            part,
            sent,
            output,
            &plan.nodes[output.node].types,
            health.of(part),
            output_bytes,
        );
        match topics.as_ref().zip(output.topic.as_ref()) {
            _ if output.is_former => {}
            Some(_) if output.awaits_place_in(all) => {}
            Some((topics, topic)) => sink::write(pipeline, edits, output, health.of(part), topics, topic),
            None => edits.write_to(table::ViewTable::new(&ledger, &output.view, output.is_staged)),
        }
    }
}

/// One more stream with all records of `stream`.
pub(crate) fn branch<T: Clone + 'static>(stream: &mut Option<Stream<T>>) -> Stream<T> {
    let (kept, copy) = stream.take().expect("it is always put back").tee();
    *stream = Some(kept);
    copy
}

impl Graph<'_> {
    /// An expression costs a microsecond or two for each batch, so several of the engine's batches make one.
    pub fn batch_rows(&self) -> usize {
        4 * self.pipeline.environment().settings.batch_records.max(1)
    }

    /// What the console calls the node `part`. Its state has another name, which does not depend on the other statements.
    pub fn label(&self, part: usize) -> String {
        let former = if self.catch_up.parts[part].is_former { "former " } else { "" };
        format!("{former}{}, step {part}", self.plan.nodes[part].owner)
    }
}

impl Part {
    /// Its state. A former part gets little memory, since it keeps that share when it is retired.
    pub fn maps<K: Key>(&self, setup: &BatchSetup) -> Maps<K> {
        if self.is_former { setup.minor_maps(&self.name) } else { setup.maps(&self.name) }
    }
}

impl Output {
    /// What a refusal calls it.
    pub fn title(&self) -> String {
        self.topic.as_ref().map_or_else(|| format!("view {}", self.view.name), |it| format!("sink to {it}"))
    }

    /// What the console calls it.
    pub fn label(&self) -> String {
        match self.title() {
            title if self.is_former => format!("former {title}, {}", self.state),
            title if self.is_staged => format!("staged {title}"),
            title => title,
        }
    }
}
