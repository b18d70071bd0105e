//! Types that their own serde code saves, and that would not come back from it as they were.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use weir::import::Import;
use weir::{Current, Data, Epoch, Interrupt, Key, Opaque, Operator, Output, Pipeline, State, Token, Tokenizer};
use weir::{HeapSize, Job, Settings, Spilling, Stream, Watermarks, Windows};
use weir_engine::import::build_share;
use weir_engine::stored::{Entry, Export, Origin};
use weir_testing::{TestCluster, run, run_with};

use crate::upgrades::job::{NUMBERS, consent, expect_rounds, note, send_round, settle, version, with};

/// Serde writes `Active` as 1, and reads 1 as `Closed`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Data)]
#[weir(opaque)]
enum Skipping {
    #[serde(skip)]
    #[expect(dead_code, reason = "only its place matters")]
    Unknown,
    #[default]
    Active,
    Closed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Data)]
#[weir(opaque)]
#[serde(tag = "kind")]
enum Tagged {
    #[default]
    New,
}

#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[weir(opaque)]
#[serde(untagged)]
enum Untagged {
    #[default]
    Nothing,
    Cents(u64),
}

#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[weir(opaque)]
struct Flattened {
    #[serde(flatten)]
    rest: BTreeMap<String, u64>,
}

#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[weir(opaque)]
struct Sparse(u8, #[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>);

#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[weir(opaque)]
struct Unread {
    #[serde(skip_deserializing)]
    cents: u64,
}

/// It leaves out a value that is never made up.
#[derive(PartialEq, Serialize, Deserialize, Data)]
#[weir(opaque)]
struct Price(u64, #[serde(skip_serializing_if = "is_euro")] String);

fn is_euro(currency: &str) -> bool {
    currency == "EUR"
}

impl Default for Price {
    fn default() -> Price {
        Price(5, "EUR".into())
    }
}

/// No made-up value shows that it has a second variant.
#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[weir(opaque)]
enum WriteOnly {
    Readable,
    #[default]
    #[serde(skip_deserializing)]
    Unreadable,
}

/// It refuses made-up values, as a date does, and so hides all that comes after it.
#[derive(Default, PartialEq, Serialize, Deserialize, Data)]
#[serde(try_from = "String")]
struct Blank(String);

impl TryFrom<String> for Blank {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Blank, &'static str> {
        if text == "\0" || text.is_empty() { Ok(Blank(text)) } else { Err("it is not blank") }
    }
}

/// It takes no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
struct Everything;

impl Key for Everything {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.integer(0)
    }
}

impl Key for Skipping {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.integer(0)
    }
}

impl Key for Tagged {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.integer(0)
    }
}

/// Puts a `V` in an archive for each record.
struct Archiving<V>(weir::Archive<u64, V>);

impl<V: Data + Default> Operator for Archiving<V> {
    type Key = u64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, key: Current<u64>, count: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.put(key, 0, &V::default());
        output.emit(key, *count);
        Ok(())
    }
}

pub fn in_state<V: Data + Default>() -> impl Fn(&Pipeline) {
    with(|_, counts| note::<V, _>(counts, "keep"))
}

pub fn in_archive<V: Data + Default>() -> impl Fn(&Pipeline) {
    with(|_, counts| counts.process("keep", |setup| Archiving::<V>(setup.archive("all", None))))
}

pub fn in_exchange<V: Data + Default>() -> impl Fn(&Pipeline) {
    with(|_, counts| {
        let moved = counts.into_stream().key_by_unordered(|counted| (counted.0 + 1, (counted, V::default())));
        moved.into_stream().key_by_unordered(|(_, (counted, _))| counted)
    })
}

fn beside(branch: impl Fn(Stream<u64>) + 'static) -> impl Fn(&Pipeline) {
    move |pipeline| {
        version(0)(pipeline);
        branch(weir::log::read(pipeline, "others", |_| 0));
    }
}

async fn refuse(cluster: &TestCluster, job: impl Fn(&Pipeline) + 'static, name: &str) {
    let refusal = format!("{:#}", cluster.upgrade(job, &[]).await.expect_err(name));
    assert!(refusal.contains(name) && refusal.contains("does not come back"), "{refusal}");
}

pub async fn refuse_everywhere<V: Data + Default>(cluster: &TestCluster, name: &str) {
    refuse(cluster, in_state::<V>(), name).await;
    refuse(cluster, in_state::<Vec<Option<Result<u8, V>>>>(), name).await;
    refuse(cluster, in_archive::<V>(), name).await;
    refuse(cluster, in_exchange::<V>(), name).await;
    let broadcast = beside(|others| drop(others.key_by(|key| (key, ())).broadcast("all", |_: &mut V, ()| ())));
    refuse(cluster, broadcast, name).await;
}

#[test]
fn a_job_with_a_type_that_would_not_come_back_is_refused() {
    run(with(|_, counts| counts), async |cluster| {
        cluster.commit().await;
        refuse_everywhere::<Tagged>(cluster, "Tagged").await;
        refuse_everywhere::<Untagged>(cluster, "Untagged").await;
        refuse_everywhere::<Flattened>(cluster, "Flattened").await;
        refuse(cluster, beside(|others| drop(others.key_by(|_| (Tagged::New, ())).into_stream())), "Tagged").await;
        let windows = beside(|others| {
            let timed = others.map(|_| (0, Ok::<_, ()>((0, ()))));
            let (records, rejected) = timed.with_watermarks(Watermarks::with_lateness(Default::default()));
            drop(rejected.map(drop));
            let second = Windows::tumbling(std::time::Duration::from_secs(1));
            drop(records.window("all", second, |()| (0, Tagged::New), |_, _| ()));
        });
        refuse(cluster, windows, "Tagged").await;
    });
}

#[test]
fn as_a_first_program_it_commits_nothing() {
    run(in_state::<Tagged>(), async |cluster| {
        send_round(cluster).await;
        settle(cluster).await;
        assert_eq!(cluster.epoch().await, Epoch(0));
    });
}

#[test]
fn a_flaw_that_only_real_values_show_keeps_them_out_of_every_checkpoint() {
    fn check(job: impl Fn(&Pipeline) + 'static, name: &'static str, drops: &'static [&str]) {
        run(job, async move |cluster| {
            cluster.expect_failures();
            cluster.commit().await;
            send_round(cluster).await;
            settle(cluster).await;
            let recoveries = cluster.report().await.unwrap().recoveries;
            let cause = recoveries.back().map_or("the job went on", |recovery| &recovery.cause);
            assert!(cause.contains(name) && cause.contains("does not come back"), "{cause}");
            cluster.upgrade(with(|_, counts| counts), drops).await.unwrap();
            expect_rounds(cluster, 1).await;
        });
    }
    check(in_state::<Price>(), "Price", &["keep/notes"]);
    check(in_archive::<Price>(), "Price", &["keep/all"]);
    check(in_exchange::<Price>(), "Price", &[]);
    check(in_state::<WriteOnly>(), "WriteOnly", &["keep/notes"]);
    check(in_archive::<WriteOnly>(), "WriteOnly", &["keep/all"]);
    check(in_state::<Opaque<(Blank, Tagged)>>(), "Tagged", &["keep/notes"]);
    check(in_state::<Skipping>(), "Skipping", &["keep/notes"]);
    check(in_state::<Sparse>(), "Sparse", &["keep/notes"]);
    check(in_archive::<Sparse>(), "Sparse", &["keep/all"]);
    check(in_exchange::<Sparse>(), "Sparse", &[]);
    check(in_state::<Unread>(), "Unread", &["keep/notes"]);
    check(in_archive::<Unread>(), "Unread", &["keep/all"]);
    check(in_exchange::<Unread>(), "Unread", &[]);
    check(in_archive::<Skipping>(), "Skipping", &["keep/all"]);
    check(in_exchange::<Skipping>(), "Skipping", &[]);
    let as_a_key = with(|_, counts| {
        let moved = counts.into_stream().key_by_unordered(|counted| (Skipping::Active, counted));
        moved.into_stream().key_by_unordered(|(_, counted)| counted)
    });
    check(as_a_key, "Skipping", &[]);
    check(in_archive::<(Blank, Skipping)>(), "Skipping", &["keep/all"]);
    check(in_exchange::<(Blank, Skipping)>(), "Skipping", &[]);
}

#[test]
fn types_that_only_look_odd_are_taken() {
    #[derive(PartialEq, Serialize, Deserialize, Data)]
    #[weir(opaque)]
    enum Odd {
        #[serde(alias = "Old")]
        Unordered(std::collections::HashSet<u64>),
        #[serde(skip)]
        #[expect(dead_code, reason = "only its place matters")]
        Last,
    }

    impl Default for Odd {
        fn default() -> Odd {
            Odd::Unordered((0..100).collect())
        }
    }

    run(in_state::<(Odd, Blank)>(), async |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        cluster.crash_a_machine();
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

/// Emits how many records it has had, and whether a state of no bytes knew of any before.
struct CountAll(State<Everything, i64>, State<Everything, PhantomData<u8>>);

impl Operator for CountAll {
    type Key = Everything;
    type Input = ();
    type Output = (u64, i64);

    fn process(&mut self, all: Current<Everything>, (): &(), output: &mut Output<Self>) -> Result<(), Interrupt> {
        let mut count = self.0.get_mut(all);
        assert_eq!(self.1.get(all).is_some(), *count > 0, "an entry of no bytes was lost");
        self.1.get_mut(all);
        output.emit(all, (*count as u64 % NUMBERS, *count / NUMBERS as i64 + 1));
        *count += 1;
        Ok(())
    }
}

#[test]
fn records_and_entries_of_no_bytes_count_like_any_other() {
    let job = with(|_, counts| {
        (counts.into_stream().key_by_unordered(|_| (Everything, ())))
            .process("all", |setup| CountAll(setup.state("count"), setup.state("seen")))
            .into_stream()
            .key_by_unordered(|(_, counted)| counted)
    });
    run(job, async |cluster| {
        send_round(cluster).await;
        expect_rounds(cluster, 1).await;
        cluster.crash_a_machine();
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

/// A count that is saved times `FACTOR`, which Weir cannot see.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, Data)]
#[serde(from = "i64", into = "i64")]
struct Scaled<const FACTOR: i64>(i64);

impl<const FACTOR: i64> From<i64> for Scaled<FACTOR> {
    fn from(saved: i64) -> Self {
        Scaled(saved / FACTOR)
    }
}

impl<const FACTOR: i64> From<Scaled<FACTOR>> for i64 {
    fn from(count: Scaled<FACTOR>) -> i64 {
        count.0 * FACTOR
    }
}

pub fn vouching<V: Data + Default>() -> impl Fn(&Pipeline) {
    with(|pipeline, counts| {
        pipeline.declare_version("keep/notes", 0);
        note::<V, _>(counts, "keep")
    })
}

fn check_inner_change_is_refused<Old: Data + Default, New: Data + Default>() {
    run(vouching::<Old>(), async |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        let refusal = cluster.upgrade(vouching::<New>(), &[]).await.err();
        let refusal = format!("{:#}", refusal.expect("a change inside a vouched type was accepted"));
        assert!(refusal.contains("`value` has changed inside"), "{refusal}");
        cluster.upgrade(vouching::<Old>(), &[]).await.unwrap();
    });
}

#[test]
fn a_change_inside_a_type_that_the_job_vouches_for_is_refused() {
    check_inner_change_is_refused::<Scaled<1>, Scaled<100>>();
    check_inner_change_is_refused::<Scaled<100>, Scaled<1>>();
}

/// Two numbers in one, of which the second has `BITS`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, Data)]
#[serde(from = "u64", into = "u64")]
struct Packed<const BITS: u32>(u64, u64);

impl<const BITS: u32> From<u64> for Packed<BITS> {
    fn from(saved: u64) -> Self {
        Packed(saved >> BITS, saved % (1 << BITS))
    }
}

impl<const BITS: u32> From<Packed<BITS>> for u64 {
    fn from(packed: Packed<BITS>) -> u64 {
        packed.0 << BITS | packed.1
    }
}

// Expected to fail: known issue A38. Both types save every value just as they read it, and serde shows nothing else.
#[test]
#[should_panic(expected = "a change inside a vouched type was accepted")]
fn so_is_one_that_only_changes_what_the_same_bytes_mean() {
    check_inner_change_is_refused::<Packed<48>, Packed<44>>();
}

/// A name, which is read without its `acme/` if it `IS_SHORTENED`. No made-up name has that.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Data)]
#[serde(from = "String", into = "String")]
struct Serial<const IS_SHORTENED: bool>(String);

impl<const IS_SHORTENED: bool> Default for Serial<IS_SHORTENED> {
    fn default() -> Self {
        Serial("acme/7".into())
    }
}

impl<const IS_SHORTENED: bool> From<String> for Serial<IS_SHORTENED> {
    fn from(saved: String) -> Self {
        Serial(if IS_SHORTENED { saved.replace("acme/", "") } else { saved })
    }
}

impl<const IS_SHORTENED: bool> From<Serial<IS_SHORTENED>> for String {
    fn from(serial: Serial<IS_SHORTENED>) -> String {
        serial.0
    }
}

struct Archived<V>(weir::Archive<u64, V>);

impl<V: Data + Default> Operator for Archived<V> {
    type Key = u64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, key: Current<u64>, &count: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.put(key, 0, &V::default());
        output.emit(key, count);
        Ok(())
    }
}

pub fn archiving<V: Data + Default>() -> impl Fn(&Pipeline) {
    with(|pipeline, counts| {
        pipeline.declare_version("keep/notes", 0);
        counts.process("keep", |setup| Archived::<V>(setup.archive("notes", None)))
    })
}

pub fn check_waits_for_the_old_program<Old: Fn(&Pipeline) + 'static>(
    old: fn() -> Old,
    new: impl Fn(&Pipeline) + 'static,
) {
    run(old(), async move |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.commit().await;
        cluster.upgrade(new, &[]).await.unwrap();
        settle(cluster).await;
        let problem = cluster.report().await.unwrap().problem.unwrap_or_default();
        assert!(problem.contains("has changed inside"), "saved values were misread unnoticed: {problem}");
        cluster.upgrade(old(), &[]).await.unwrap();
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

#[test]
fn one_that_only_real_values_show_stops_the_job_until_the_old_program_is_back() {
    check_waits_for_the_old_program(vouching::<Serial<false>>, vouching::<Serial<true>>());
    check_waits_for_the_old_program(archiving::<Serial<false>>, archiving::<Serial<true>>());
}

/// The entries of `keep/notes` in the savepoint `kept`, as the program `digest` exports them.
async fn export_notes(cluster: &TestCluster, job: Job, digest: Option<&str>) -> anyhow::Result<(Origin, Vec<Vec<u8>>)> {
    let (mut tool, mut entries) = (cluster.tool(), Vec::new());
    tool.settings.program.digest = digest.map(str::to_owned);
    let export = Export::open(&tool, &job, "kept").await?;
    let keep = |entry: Entry<'_>| {
        entries.push(postcard::to_stdvec(&entry)?);
        Ok(())
    };
    export.for_each("keep/notes", keep).await?;
    Ok((export.origin(), entries))
}

#[test]
fn nor_does_a_program_with_such_a_change_export_what_another_has_saved() {
    run(vouching::<Serial<false>>(), async |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        cluster.take_savepoint("kept").await.unwrap();
        let refusal = export_notes(cluster, Job::new(vouching::<Serial<true>>()), Some("new")).await.err();
        let refusal = format!("{:#}", refusal.expect("saved values were changed on their way out"));
        assert!(refusal.contains("has changed inside"), "{refusal}");
        let (_, entries) = export_notes(cluster, Job::new(vouching::<Serial<false>>()), Some("new")).await.unwrap();
        assert_eq!(entries.len() as u64, NUMBERS);
    });
}

pub fn check_import_is_refused<Old: Fn(&Pipeline) + 'static>(old: fn() -> Old, new: impl Fn(&Pipeline) + 'static) {
    let exported = Rc::new(RefCell::new(None));
    let slot = exported.clone();
    run(old(), async move |cluster| {
        send_round(cluster).await;
        cluster.commit().await;
        cluster.take_savepoint("kept").await.unwrap();
        slot.replace(Some(export_notes(cluster, Job::new(old()), None).await.unwrap()));
    });
    run_with(Settings { awaits_import: true, ..Settings::default() }, old(), async move |cluster| {
        let (mut tool, (origin, entries)) = (cluster.tool(), exported.take().unwrap());
        tool.settings.program.digest = Some("new".into());
        let fill = async |import: &Import| {
            import.carry_on_from(&origin, consent(true)).await?;
            entries.iter().try_for_each(|entry| import.load("keep/notes", postcard::from_bytes(entry)?))
        };
        let refusal = build_share(&tool, &Job::new(new), (0, 1), |_| (), fill).await.err();
        let refusal = format!("{:#}", refusal.expect("saved values were changed on their way in"));
        assert!(refusal.contains("has changed inside"), "{refusal}");
        build_share(&tool, &Job::new(old()), (0, 1), |_| (), fill).await.unwrap();
    });
}

#[test]
fn nor_does_it_import_that() {
    check_import_is_refused(vouching::<Serial<false>>, vouching::<Serial<true>>());
    check_import_is_refused(archiving::<Serial<false>>, archiving::<Serial<true>>());
}

/// A queue, which is read back to front if it `IS_TURNED`.
#[derive(Clone, PartialEq, Serialize, Deserialize, Data)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
struct Queue<const IS_TURNED: bool>(Vec<u64>);

impl<const IS_TURNED: bool> Default for Queue<IS_TURNED> {
    fn default() -> Self {
        Queue(vec![1, 2, 3])
    }
}

impl<const IS_TURNED: bool> From<Vec<u64>> for Queue<IS_TURNED> {
    fn from(saved: Vec<u64>) -> Self {
        Queue(if IS_TURNED { saved.into_iter().rev().collect() } else { saved })
    }
}

impl<const IS_TURNED: bool> From<Queue<IS_TURNED>> for Vec<u64> {
    fn from(queue: Queue<IS_TURNED>) -> Vec<u64> {
        queue.0
    }
}

#[test]
fn a_change_that_only_puts_saved_bytes_in_another_order_is_noticed() {
    check_inner_change_is_refused::<Queue<false>, Queue<true>>();
}

/// Saved as a list, in an order of its own each time.
#[derive(Clone, PartialEq, Serialize, Deserialize, Data)]
#[weir(opaque)]
#[serde(transparent)]
struct Unordered(std::collections::HashSet<u64>);

impl Default for Unordered {
    fn default() -> Self {
        Unordered((0..100).collect())
    }
}

pub fn check_upgrade_goes_on(old: impl Fn(&Pipeline) + 'static, new: impl Fn(&Pipeline) + 'static) {
    run(old, async move |cluster| {
        cluster.expect_failures();
        send_round(cluster).await;
        cluster.commit().await;
        cluster.upgrade(new, &[]).await.unwrap();
        settle(cluster).await;
        let problem = cluster.report().await.unwrap().problem.unwrap_or_default();
        assert!(!problem.contains("has changed inside"), "a type that is as it was stopped the job");
        send_round(cluster).await;
        expect_rounds(cluster, 2).await;
    });
}

#[test]
fn a_type_that_has_never_kept_an_order_can_be_upgraded() {
    check_upgrade_goes_on(vouching::<Unordered>(), vouching::<Unordered>());
}

/// A name that loses one `acme/` each time that it is read.
#[derive(Clone, PartialEq, Serialize, Deserialize, Data)]
#[serde(from = "String", into = "String")]
struct Peeled(String);

impl Default for Peeled {
    fn default() -> Self {
        Peeled("acme/acme/7".into())
    }
}

impl From<String> for Peeled {
    fn from(saved: String) -> Self {
        Peeled(saved.replacen("acme/", "", 1))
    }
}

impl From<Peeled> for String {
    fn from(name: Peeled) -> String {
        name.0
    }
}

impl<const IS_SHORTENED: bool> Key for Serial<IS_SHORTENED> {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.bytes(self.0.as_bytes())
    }
}

/// Keeps something for each key, and passes everything on.
struct Marking<K: Key>(State<K, ()>);

impl<K: Key> Operator for Marking<K> {
    type Key = K;
    type Input = (u64, i64);
    type Output = (u64, i64);

    fn process(&mut self, key: Current<K>, counted: &(u64, i64), output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.get_mut(key);
        output.emit(key, *counted);
        Ok(())
    }
}

fn keyed_by<K: Key + Default>() -> impl Fn(&Pipeline) {
    with(|pipeline, counts| {
        pipeline.declare_version("keep/notes", 0);
        let keyed = counts.into_stream().key_by_unordered(|counted| (K::default(), counted));
        let marked = keyed.process("keep", |setup| Marking(setup.state("notes")));
        marked.into_stream().key_by_unordered(|(_, counted)| counted)
    })
}

/// It would lie under the token of the untidy one, where no program could restore it.
#[test]
fn a_key_that_would_be_read_as_another_is_kept_out_of_every_checkpoint() {
    // With one worker, no exchange tidies it on its way.
    run_with(Settings { workers: 1, ..Settings::default() }, keyed_by::<Serial<true>>(), async |cluster| {
        cluster.expect_failures();
        cluster.commit().await;
        send_round(cluster).await;
        settle(cluster).await;
        cluster.upgrade(keyed_by::<Serial<false>>(), &[]).await.unwrap();
        settle(cluster).await;
        assert_eq!(cluster.report().await.unwrap().problem, None);
        expect_rounds(cluster, 1).await;
    });
}

/// The same, in an archive.
struct Filing<K: Key>(weir::Archive<K, ()>);

impl<K: Key> Operator for Filing<K> {
    type Key = K;
    type Input = (u64, i64);
    type Output = (u64, i64);

    fn process(&mut self, key: Current<K>, counted: &(u64, i64), output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.put(key, 0, &());
        output.emit(key, *counted);
        Ok(())
    }
}

/// Not even the program that saved it could restore such a checkpoint.
#[test]
fn so_is_such_a_key_of_an_archive() {
    fn filed_by<K: Key + Default>() -> impl Fn(&Pipeline) {
        with(|pipeline, counts| {
            pipeline.declare_version("keep/notes", 0);
            let keyed = counts.into_stream().key_by_unordered(|counted| (K::default(), counted));
            let filed = keyed.process("keep", |setup| Filing(setup.archive("notes", None)));
            filed.into_stream().key_by_unordered(|(_, counted)| counted)
        })
    }
    run_with(Settings { workers: 1, ..Settings::default() }, filed_by::<Serial<true>>(), async |cluster| {
        cluster.expect_failures();
        cluster.commit().await;
        send_round(cluster).await;
        settle(cluster).await;
        let recoveries = cluster.report().await.unwrap().recoveries;
        let cause = recoveries.back().map_or("the job went on", |recovery| &recovery.cause);
        assert!(cause.contains("Serial") && cause.contains("when they are made"), "{cause}");
        cluster.upgrade(filed_by::<Serial<false>>(), &[]).await.unwrap();
        expect_rounds(cluster, 1).await;
    });
}

/// An amount that is saved in whole cents, with the rest cut off.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, Data)]
#[serde(from = "u32", into = "u32")]
struct Euros(f64);

impl From<u32> for Euros {
    fn from(cents: u32) -> Euros {
        Euros(f64::from(cents) / 100.0)
    }
}

impl From<Euros> for u32 {
    fn from(euros: Euros) -> u32 {
        (euros.0 * 100.0) as u32
    }
}

impl Default for Euros {
    fn default() -> Euros {
        Euros(0.295)
    }
}

/// The job must commit nothing that has such a value. Another program then carries on, and loses no record.
fn check_is_never_saved(job: impl Fn(&Pipeline) + 'static, name: &'static str) {
    run(job, async move |cluster| {
        cluster.expect_failures();
        cluster.commit().await;
        send_round(cluster).await;
        settle(cluster).await;
        let recoveries = cluster.report().await.unwrap().recoveries;
        let cause = recoveries.back().map_or("the job went on", |recovery| &recovery.cause);
        assert!(cause.contains(name) && cause.contains("when they are made"), "{cause}");
        cluster.upgrade(version(1), &["keep/notes"]).await.unwrap();
        let counters = expect_rounds(cluster, 1).await.concat();
        assert_eq!(counters, [1; NUMBERS as usize], "an epoch with such a value was committed");
    });
}

/// It would be saved as 29 cents and read as 0.29, which would be saved as 28.
#[test]
fn a_value_that_would_be_read_as_another_is_kept_out_of_every_checkpoint() {
    check_is_never_saved(vouching::<Euros>(), "Euros");
    check_is_never_saved(archiving::<Euros>(), "Euros");
}

#[test]
fn so_is_one_that_would_be_tidied_once_or_at_each_reading() {
    check_is_never_saved(vouching::<Serial<true>>(), "Serial");
    check_is_never_saved(archiving::<Serial<true>>(), "Serial");
    check_is_never_saved(vouching::<Peeled>(), "Peeled");
    check_is_never_saved(archiving::<Peeled>(), "Peeled");
}

#[derive(Data)]
struct Serials(Vec<Serial<true>>);

impl Default for Serials {
    fn default() -> Self {
        Serials(vec![Serial::default()])
    }
}

impl HeapSize for Serials {
    fn heap_bytes(&self) -> usize {
        0
    }
}

struct Holding(Spilling<u64, Serials>);

impl Operator for Holding {
    type Key = u64;
    type Input = i64;
    type Output = i64;

    fn process(&mut self, key: Current<u64>, &count: &i64, output: &mut Output<Self>) -> Result<(), Interrupt> {
        self.0.get_mut(key)?;
        output.emit(key, count);
        Ok(())
    }
}

#[test]
fn so_is_one_in_a_table_that_spills() {
    let job = with(|_, counts| counts.process("keep", |setup| Holding(setup.spilling_state("notes"))));
    check_is_never_saved(job, "Serials");
}

/// Only the records that change workers would be tidied, and a crash changes which those are.
#[test]
fn so_is_such_a_record_on_its_way_to_another_worker() {
    let job = with(|_, counts| {
        let keyed = counts.into_stream().key_by_unordered(|counted| (0u64, (Serial::<true>::default(), counted)));
        note::<u8, _>(keyed, "keep").into_stream().key_by_unordered(|(_, (_, counted))| counted)
    });
    check_is_never_saved(job, "Serial");
}
