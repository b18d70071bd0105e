//! Maps under keys that are equal though they are encoded otherwise, against a plain map.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use weir_catalog::{Token, TokenRange, Tokenizer};
use weir_simulator::{Simulation, check_seeds};
use weir_state::{Archive, ArchiveKind, ArchiveManifest, ArchiveOptions, Data, Holds, Key, may_have_spellings};

use super::{World, assert_reached, shares};

const KEYS: u64 = 40;
const NAMES: u64 = 6;

#[derive(Clone, Debug, Eq, Data)]
struct Caseless(String);

impl Ord for Caseless {
    fn cmp(&self, other: &Caseless) -> Ordering {
        self.0.to_lowercase().cmp(&other.0.to_lowercase())
    }
}

impl PartialOrd for Caseless {
    fn partial_cmp(&self, other: &Caseless) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Caseless {
    fn eq(&self, other: &Caseless) -> bool {
        self.cmp(other).is_eq()
    }
}

/// Many keys that differ share a hash, and a token.
impl Hash for Caseless {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.to_lowercase().chars().last().hash(hasher);
    }
}

impl Key for Caseless {
    fn token(&self, tokenizer: &Tokenizer) -> Token {
        tokenizer.integer(self.0.to_lowercase().bytes().last().unwrap_or(0) as u64 % 5)
    }
}

type Maps = Archive<Caseless, u64>;

fn spell(world: &World, key: u64) -> Caseless {
    Caseless(format!("{}{key}", world.simulation.pick(&["key", "Key", "KEY"])))
}

fn open(world: &World, range: TokenRange, manifests: &[ArchiveManifest]) -> Maps {
    let memory_bytes = world.simulation.pick(&[2 << 10, 16 << 10, 1 << 20]);
    let options = ArchiveOptions { kind: ArchiveKind::Maps, memory_bytes, ..ArchiveOptions::default() };
    Archive::open(&world.storage, range, options, manifests)
}

async fn entries(maps: &mut Maps, key: &Caseless) -> BTreeMap<u64, u64> {
    let mut kept = Vec::new();
    loop {
        let (mut range, mut found) = (maps.range::<u64>(key, ..), BTreeMap::new());
        if maps.read_range(&mut range, false, 100, |name, value, _| _ = found.insert(name, value)) {
            return found;
        }
        kept.push(maps.fetch_missed(vec![range.miss(false, 100)]).await);
    }
}

async fn story(simulation: Simulation) {
    let (world, mut model) = (&World::new(&simulation, 1 << 20), vec![BTreeMap::new(); KEYS as usize]);
    // As Weir 0.2.0 saved them, and as an import does.
    let mut apart = open(world, TokenRange::ALL, &[]);
    for (key, name) in (0..KEYS / 2).flat_map(|key| (0..NAMES).map(move |name| (key, name))) {
        apart.set_named(&spell(world, key), &name, Some(&0));
        model[key as usize].insert(name, 0);
    }
    let first = apart.snapshot().await;
    let (mut manifests, mut lists, mut _holds) = (vec![first.manifest], None::<Vec<_>>, first.holds);
    for _ in 0..4 {
        let (workers, mut owners) = (1 + world.below(3) as usize, Vec::new());
        for range in shares(workers) {
            let maps = owners.push_mut(open(world, range, &manifests));
            maps.unite_spellings(&manifests, lists.as_deref()).await.unwrap();
        }
        for step in 0..world.below(200) {
            let (number, name) = (world.below(KEYS), world.below(NAMES));
            let (key, expected) = (spell(world, number), &mut model[number as usize]);
            let maps = &mut owners[world.owner(&key, workers)];
            if simulation.chance(0.15) {
                assert_eq!(entries(maps, &key).await, *expected, "{key:?}");
            } else if simulation.chance(0.3) {
                maps.set_named(&key, &name, None);
                expected.remove(&name);
            } else {
                maps.set_named(&key, &name, Some(&step));
                expected.insert(name, step);
            }
            if maps.is_full() {
                maps.room().await;
            }
        }
        let (mut saved, mut holds) = ([Vec::new(), Vec::new()], Holds::default());
        for maps in &mut owners {
            futures::future::OptionFuture::from(maps.settle()).await;
            let both = futures::join!(maps.snapshot(), maps.snapshot_spellings().unwrap());
            for (all, snapshot) in saved.iter_mut().zip(<[_; 2]>::from(both)) {
                holds.add(&world.files.reference(&snapshot.manifest.spans()).unwrap());
                all.push(snapshot.manifest);
            }
        }
        let [entries, listed] = saved;
        (manifests, lists, _holds) = (entries, simulation.chance(0.7).then_some(listed), holds);
    }
}

#[test]
fn equal_keys_have_one_map_whatever_was_saved_under_each_spelling() {
    assert_reached(&check_seeds(0..60, story), &["put-waits-for-its-spelling", "entry-lies-under-a-second-spelling"]);
}

/// Declares a key that is compared and hashed by `$essence`.
macro_rules! key {
    ($name:ident($inner:ty), |$it:ident| $essence:expr) => {
        #[derive(Clone, Debug, Data)]
        struct $name($inner);

        impl $name {
            fn essence(&self) -> impl Ord + Hash + use<> {
                let $it = &self.0;
                $essence
            }
        }

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                self.cmp(other).is_eq()
            }
        }

        impl Eq for $name {}

        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl Ord for $name {
            fn cmp(&self, other: &Self) -> Ordering {
                self.essence().cmp(&other.essence())
            }
        }

        impl Hash for $name {
            fn hash<H: Hasher>(&self, hasher: &mut H) {
                self.essence().hash(hasher);
            }
        }

        impl Key for $name {
            fn token(&self, tokenizer: &Tokenizer) -> Token {
                tokenizer.integer(0)
            }
        }
    };
}

#[test]
fn only_keys_that_are_compared_just_as_they_are_written_do_without_a_list() {
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Data)]
    enum Owner {
        Nobody,
        Person { name: String, born: Option<u16> },
        Firm(i64, Vec<u8>, bytes::Bytes),
    }
    key!(Derived((Owner, char, bool)), |it| it.clone());
    key!(Bits(f64), |it| it.to_bits());
    assert!(!may_have_spellings::<(Derived, Bits)>() && !may_have_spellings::<(u64, String)>());

    key!(Trimmed(String), |it| it.trim().to_owned());
    key!(Undashed(Result<u8, String>), |it| it.clone().map_err(|text| text.replace('-', "")));
    key!(Labelled((u64, Option<String>)), |it| it.0);
    key!(Route((u32, u32)), |it| (it.0.min(it.1), it.0.max(it.1)));
    key!(Hour(u64), |it| it / 3600);
    key!(Float(f64), |it| (it + 0.0).to_bits());
    key!(Tags(Vec<u16>), |it| std::collections::BTreeSet::from_iter(it.clone()));
    assert!(may_have_spellings::<(u8, Caseless)>() && may_have_spellings::<Trimmed>());
    assert!(may_have_spellings::<Undashed>() && may_have_spellings::<Labelled>() && may_have_spellings::<Route>());
    assert!(may_have_spellings::<Hour>() && may_have_spellings::<Float>() && may_have_spellings::<Tags>());
}
