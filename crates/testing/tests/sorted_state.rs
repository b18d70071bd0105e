//! `dedup_by` and an ordered map with tiny budgets, through crashes, rescaling, an upgrade and an export, against plain maps.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir::{Current, Interrupt, Operator, OrderedMap, Output, Pipeline, Settings};
use weir_simulator::{PlantedBug, Simulation, check_seeds};
use weir_testing::{TestCluster, run_with};

use crate::event_time::{rescale, settings, write};
use crate::moving::{export, import};

/// An id, a key, what to do, and a name.
type Command = (i64, i64, u8, i64);

const SPAN: i64 = 40;

struct Shelf(OrderedMap<i64, i64, i64>);

impl Operator for Shelf {
    type Key = i64;
    type Input = Command;
    type Output = String;

    fn process(&mut self, key: Current<i64>, command: &Command, output: &mut Output<Self>) -> Result<(), Interrupt> {
        let &(id, _, action, name) = command;
        let found = match action {
            0 => self.0.range(key, ..).lowest(2)?,
            1 => self.0.range(key, ..=name).highest(2)?,
            2 => self.0.range(key, name..name + SPAN).all()?,
            _ => Vec::from_iter(self.0.get(key, &name)?.map(|value| (name, value))),
        };
        match action {
            0 | 1 => found.iter().for_each(|(name, _)| self.0.remove(key, name)),
            _ => self.0.insert(key, &name, &id),
        }
        output.emit(key, format!("{id} {found:?}"));
        Ok(())
    }
}

fn job(pipeline: &Pipeline) {
    let lines = weir::log::read(pipeline, "commands", |record| postcard::from_bytes(record.value.unwrap()).unwrap())
        .key_by(|command: Command| (command.1, command))
        .dedup_by(|command| Some(format!("command {}", command.0)), Duration::from_secs(3600))
        .process("shelf", |setup| Shelf(setup.ordered_map("entries")));
    write(pipeline, [lines.into_stream().map(|(_, line)| line)]);
}

#[derive(Default)]
struct Model {
    maps: BTreeMap<i64, BTreeMap<i64, i64>>,
    sent: Vec<Command>,
    lines: Vec<String>,
}

impl Model {
    /// Sends new commands, of which a quarter have one key, and some old ones again.
    async fn send_round(&mut self, cluster: &TestCluster) {
        let below = |limit: usize| cluster.simulation().number(0..=limit as u64 - 1) as i64;
        let mut commands = Vec::new();
        for _ in 0..600 {
            let key = if below(4) == 0 { 0 } else { below(30) };
            commands.push((self.sent.len() as i64, key, below(8) as u8, below(600) - 300));
            self.apply(commands[commands.len() - 1]);
            commands.extend((below(4) == 0).then(|| self.sent[below(self.sent.len()) as usize]));
        }
        let record = |command: &Command| (command.1.to_string(), postcard::to_stdvec(command).unwrap());
        cluster.send_all("commands", commands.iter().map(record)).await;
    }

    fn apply(&mut self, command @ (id, key, action, name): Command) {
        let (map, copy) = (self.maps.entry(key).or_default(), |(&name, &value): (&i64, &i64)| (name, value));
        let found: Vec<_> = match action {
            0 => map.iter().take(2).map(copy).collect(),
            1 => map.range(..=name).rev().take(2).map(copy).collect(),
            2 => map.range(name..name + SPAN).map(copy).collect(),
            _ => map.range(name..=name).map(copy).collect(),
        };
        match action {
            0 | 1 => found.iter().for_each(|(name, _)| _ = map.remove(name)),
            _ => _ = map.insert(name, id),
        }
        self.sent.push(command);
        self.lines.push(format!("{id} {found:?}"));
    }

    async fn check(&mut self, cluster: &TestCluster) {
        let rows = cluster.rows("lines").await;
        self.lines.sort();
        let difference = rows.iter().zip(&self.lines).find(|(row, line)| row != line);
        assert_eq!((difference, rows.len()), (None, self.lines.len()), "the rows are not the model's");
    }
}

async fn story(simulation: Simulation) {
    let (memory_budget, batch_records) = (simulation.pick(&[4_000, 60_000]), simulation.pick(&[5, 100]));
    let cluster =
        TestCluster::on_with(simulation.clone(), Settings { memory_budget, batch_records, ..settings() }, job);
    let (cluster, mut model) = (cluster.await, Model::default());
    for round in 0..6 {
        model.send_round(&cluster).await;
        match round {
            0 | 4 => simulation.crash_at("worker-after-snapshot"),
            1 => simulation.crash_at("archive-after-write"),
            2 => _ = cluster.upgrade(job, &[]).await.unwrap(),
            _ => simulation.crash_at("coordinator-after-decision"),
        }
        cluster.commit().await;
        rescale(&cluster, simulation.pick(&[1, 2, 3, 5]));
    }
    model.check(&cluster).await;
}

#[test]
fn results_equal_the_model_with_tiny_budgets() {
    let summary = check_seeds(0..8, story);
    assert!(["record-waits-for-cold-state", "archive-compacted"].iter().all(|it| summary.reached.contains_key(it)));
}

#[test]
fn dropping_a_record_because_its_hash_matches_is_caught() {
    PlantedBug::new("dedup-trusts-a-hash", "the rows are not the model's").assert_caught(0..8, story);
}

#[test]
fn ids_and_maps_carry_on_in_another_cluster() {
    let moved = Rc::new(RefCell::new(None));
    let slot = moved.clone();
    run_with(settings(), job, async move |cluster| {
        let mut model = Model::default();
        model.send_round(cluster).await;
        model.check(cluster).await;
        let found = cluster.look_up("shelf", "0", None).await.unwrap().states.remove(0);
        let (name, value) = model.maps[&0].first_key_value().unwrap();
        assert_eq!(format!("{} {}", found.entries[0].key, found.entries[0].value), format!("[0,{name}] {value}"));
        slot.replace(Some((export(cluster, job).await, model)));
    });
    run_with(Settings { workers: 3, awaits_import: true, ..settings() }, job, async move |cluster| {
        let (exported, mut model) = moved.take().unwrap();
        import(cluster, job, &exported).await;
        model.lines.clear();
        model.send_round(cluster).await;
        model.check(cluster).await;
    });
}
