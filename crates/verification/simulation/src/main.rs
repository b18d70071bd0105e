//! Long campaigns of the whole-system simulation, and replays of single seeds.

mod sweep;

use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering};

use clap::{Parser, ValueEnum};
use weir_simulation::{
    PLANTED_BUGS, story, story_where_features_meet, story_with_ailing_bucket, story_with_backups, story_with_bucket,
    story_with_changes, story_with_few_zones, story_with_growth, story_with_import, story_with_import_in_parts,
    story_with_large_zones, story_with_little_memory, story_with_moves, story_with_moving_votes,
    story_with_next_release, story_with_offloading,
};
use weir_simulator::{Campaign, Counts, Failure, Simulation, Summary, try_simulate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs all of Weir in the simulator, under faults that each seed chooses.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and reports those that fail and the rare states that were reached.
    Run {
        /// How many.
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// The first of them.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many run at once. The default is one for each core.
        #[arg(long)]
        threads: Option<usize>,
        /// Stops after this many have failed.
        #[arg(long, default_value_t = 20)]
        most_failures: usize,
        /// What happens beside the storm.
        #[arg(long, default_value = "plain")]
        story: Story,
    },
    /// Runs one seed. Set WEIR_LOG to `info` or `debug` to watch it.
    Replay {
        /// The seed.
        seed: u64,
        /// A bug to plant first.
        #[arg(long)]
        plant: Option<String>,
        /// As for `run`.
        #[arg(long, default_value = "plain")]
        story: Story,
    },
    /// Plants bugs one at a time, and shows a seed that fails for the harm that each does.
    Planted {
        /// The bugs. The default is all that a thousand seeds are known to catch.
        bugs: Vec<String>,
        /// The most seeds to try for each.
        #[arg(long, default_value_t = 1000)]
        seeds: u64,
        /// Goes on until this many have caught it, and lists them. A bug that few catch needs a story of its own.
        #[arg(long, default_value_t = 1)]
        catches: usize,
    },
    /// Slows one machine in many ways under a steady load, and prints a table of the lag and the recoveries.
    Sweep(sweep::Sweep),
}

#[derive(Clone, Copy, ValueEnum)]
enum Story {
    /// Nothing more.
    Plain,
    /// An operator rescales, drains and restarts the cluster.
    Changes,
    /// The machines share one to four zones.
    FewZones,
    /// Zones have more stores than a reply waits for.
    LargeZones,
    /// The operator also adds machines and zones.
    Growth,
    /// The operator removes voters' machines, so their votes move.
    MovingVotes,
    /// The machines go to the next release of Weir and back, and the cluster version is raised.
    NextRelease,
    /// Backups are taken during the storm, and the cluster is then restored from a final one.
    Backups,
    /// The job's history is imported.
    Import,
    /// Several machines each import a part.
    ImportInParts,
    /// Snapshots go to a bucket that has a storm of its own.
    Bucket,
    /// So does the log.
    Offloading,
    /// That bucket also fails some machines, some objects or all writes.
    AilingBucket,
    /// Nearly all of the job's state spills.
    LittleMemory,
    /// Instead of a storm, workers go and return at each step of a checkpoint, so keys move all the time.
    Moves,
    /// Topics, names, savepoints, upgrades, backups, restores and copies come and go, all at once.
    Meeting,
}

impl Story {
    async fn tell(self, simulation: Simulation) {
        match self {
            Story::Plain => story(simulation).await,
            Story::Meeting => story_where_features_meet(simulation).await,
            Story::Changes => story_with_changes(simulation).await,
            Story::FewZones => story_with_few_zones(simulation).await,
            Story::LargeZones => story_with_large_zones(simulation).await,
            Story::Backups => story_with_backups(simulation).await,
            Story::NextRelease => story_with_next_release(simulation).await,
            Story::Growth => story_with_growth(simulation).await,
            Story::MovingVotes => story_with_moving_votes(simulation).await,
            Story::Import => story_with_import(simulation).await,
            Story::LittleMemory => story_with_little_memory(simulation).await,
            Story::Moves => story_with_moves(simulation).await,
            Story::ImportInParts => story_with_import_in_parts(simulation).await,
            Story::Offloading => story_with_offloading(simulation).await,
            Story::AilingBucket => story_with_ailing_bucket(simulation).await,
            Story::Bucket => story_with_bucket(simulation).await,
        }
    }
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run { seeds, from, threads, most_failures, story } => {
            run(Campaign { seeds: from..from + seeds, threads: threads.unwrap_or_else(cores), most_failures }, story)
        }
        Command::Replay { seed, plant, story } => replay(seed, plant, story),
        Command::Planted { bugs, seeds, catches } => show_planted(&bugs, seeds, catches),
        Command::Sweep(sweep) => sweep.run(),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn run(campaign: Campaign, story: Story) -> bool {
    let told = AtomicUsize::new(0);
    let tell = |Summary { passed, failures, .. }: &Summary| {
        failures[told.swap(failures.len(), Ordering::Relaxed)..].iter().for_each(|failure| println!("{failure}"));
        if passed.is_multiple_of(1000) {
            eprintln!("{passed} seeds so far");
        }
    };
    let Summary { passed, failures, elapsed, reached, crash_points } =
        campaign.run_watched(async move |simulation| story.tell(simulation).await, tell);
    print_counts("Crash points, by the seeds that passed them:", &crash_points);
    print_counts("Rare states, by the seeds that reached them:", &reached);
    let hours = elapsed.as_secs_f64() / 3600.0;
    println!("{passed} seeds passed, in {hours:.1} simulated hours, and {} failed.", failures.len());
    if let Some(failure) = failures.first() {
        let story = story.to_possible_value().expect("every story has a name");
        let (seed, option) = (failure.seed, format!(" --story {}", story.get_name()));
        println!("Replay one with: WEIR_LOG=info cargo run --release -p weir-simulation -- replay {seed}{option}");
    }
    failures.is_empty()
}

fn print_counts(title: &str, counts: &Counts) {
    println!("{title}");
    counts.iter().for_each(|(name, count)| println!("{count:>9}  {name}"));
}

fn replay(seed: u64, bug: Option<String>, story: Story) -> bool {
    let outcome = try_simulate(seed, async move |simulation: Simulation| {
        bug.iter().for_each(|bug| simulation.plant(bug));
        story.tell(simulation).await;
    });
    match &outcome {
        Ok(report) => {
            println!("seed {seed} passed after {:.1?}, with trace {:016x}", report.elapsed, report.trace_hash)
        }
        Err(failure) => println!("{failure}"),
    }
    outcome.is_ok()
}

fn show_planted(names: &[String], seeds: u64, enough: usize) -> bool {
    if let Some(unknown) = names.iter().find(|name| PLANTED_BUGS.iter().all(|bug| bug.name != *name)) {
        println!("No symptom is known of `{unknown}`. Try it with: replay SEED --plant {unknown}");
        return false;
    }
    let bugs: Vec<_> = PLANTED_BUGS.iter().filter(|bug| names.is_empty() || names.contains(&bug.name.into())).collect();
    let show = |failure: &Failure| println!("    {:.240}", failure.to_string().lines().next().unwrap_or_default());
    let mut caught = 0;
    for bug in &bugs {
        println!("{}", bug.name);
        let (catches, others) = bug.catches(0..seeds, enough, story);
        if let Some(first) = catches.first() {
            caught += 1;
            show(first);
            println!("    caught by seeds {:?}", catches.iter().map(|failure| failure.seed).collect::<Vec<_>>());
        } else {
            println!("    NOT CAUGHT: none of {seeds} seeds failed with \"{}\"", bug.symptom);
            others.iter().for_each(show);
        }
    }
    println!("{caught} of {} planted bugs were caught.", bugs.len());
    caught == bugs.len()
}
