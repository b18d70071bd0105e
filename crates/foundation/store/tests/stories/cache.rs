//! The cache of objects, in front of a bucket that counts its reads.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use async_trait::async_trait;
use weir_catalog::extents::Span;
use weir_runtime::Host;
use weir_simulator::check_seeds;
use weir_store::{Bucket, ObjectError, Objects};

use super::*;

#[derive(Default)]
struct Counting {
    objects: RefCell<BTreeMap<String, Bytes>>,
    gets: Cell<u64>,
}

#[async_trait(?Send)]
impl Objects for Counting {
    fn location(&self) -> String {
        "memory".to_owned()
    }

    async fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), ObjectError> {
        self.objects.borrow_mut().insert(name.to_owned(), pieces.concat().into());
        Ok(())
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, ObjectError> {
        self.gets.update(|count| count + 1);
        let part = |all: &Bytes| all.slice(all.len().min(range.start as usize)..all.len().min(range.end as usize));
        Ok(self.objects.borrow().get(name).map(part))
    }

    async fn list_sized(&self, _: &str, _: Option<&str>, _: usize) -> Result<Vec<(String, u64)>, ObjectError> {
        Err(ObjectError("the cache lists nothing".to_owned()))
    }

    async fn delete(&self, _: &[String]) -> Result<(), ObjectError> {
        Err(ObjectError("the cache deletes nothing".to_owned()))
    }
}

/// Runs `story` in a process with a disk of `capacity`, and a bucket that has one object of `bytes`.
async fn with_cache(
    simulation: &Simulation,
    (capacity, bytes): (u64, Bytes),
    story: impl AsyncFnOnce(Store, Span, Rc<Counting>) + 'static,
) {
    with_bucket(simulation, bytes, async move |host, store, bucket, object, objects| {
        let store = store.with_own_bucket(bucket).with_cache(capacity);
        host.sleep(SECOND).await;
        story(store, object, objects).await;
    })
    .await;
}

/// The same with no cache.
async fn with_bucket(
    simulation: &Simulation,
    bytes: Bytes,
    story: impl AsyncFnOnce(Host, Store, Bucket, Span, Rc<Counting>) + 'static,
) {
    let cluster = SimulatedCluster::start(simulation, 3).await;
    cluster.found(Default::default()).await;
    let (host, objects) = (simulation.machine("reader").client("reader").host(), Rc::new(Counting::default()));
    let (identity, own) = (cluster.voters.tool(), host.clone());
    let process = async move {
        let meta = Meta::join(&host, identity).await;
        let store = Store::new(host.clone(), meta.clone());
        let bucket = Bucket::new(host.clone(), meta, store.clone(), objects.clone());
        let written = bucket.write_parts(&[bytes]).await;
        story(host, store, bucket, written.span, objects).await;
    };
    own.spawn(process).await;
}

#[test]
fn any_spans_come_back_right_from_a_cache_of_any_size() {
    check_seeds(0..12, async |simulation| {
        let bytes = pattern(1, simulation.number(1..=3_000_000) as usize);
        let (capacity, chance) = (simulation.pick(&[0, 2 << 20, 1 << 30]), simulation.clone());
        with_cache(&simulation, (capacity, bytes.clone()), async move |store, object, _| {
            let range = || {
                let start = chance.number(0..=object.length);
                start..object.length.min(start + chance.pick(&[0, 1, 5000, 600_000]))
            };
            let read = async |store: Store| {
                let ranges = Vec::from_iter((0..chance.number(1..=6)).map(|_| range()));
                let spans = Vec::from_iter(ranges.iter().map(|range| object.slice(range.clone())));
                let expected = ranges.iter().map(|range| bytes.slice(range.start as usize..range.end as usize));
                assert!(store.read_many(&spans).await.unwrap().into_iter().eq(expected), "{ranges:?}");
            };
            for _ in 0..20 {
                futures::join!(
                    read(store.clone()),
                    read(store.reading_once()),
                    store.prefetch([object.slice(range())])
                );
            }
        })
        .await;
    });
}

#[test]
fn reading_an_object_once_in_small_steps_takes_a_request_for_each_4_mib_and_reading_it_again_none() {
    check_seeds(0..2, async |simulation| {
        with_cache(&simulation, (1 << 30, pattern(1, 10_000_000)), async |store, object, bucket| {
            for store in [store.reading_once(), store] {
                for start in (0..object.length).step_by(50_000) {
                    store.read(object.slice(start..start + 50_000)).await.unwrap();
                }
                assert_eq!(bucket.gets.get(), 3);
            }
        })
        .await;
    });
}

#[test]
fn without_a_cache_spans_within_512_kib_of_each_other_share_a_request() {
    check_seeds(0..2, async |simulation| {
        let bytes = pattern(1, 2_000_000);
        with_bucket(&simulation, bytes.clone(), async move |_, _, bucket, object, objects| {
            for (step, requests) in [(500_000, 1), (600_000, 3)] {
                let starts = [0, step, 2 * step];
                let read = bucket.read_many(&starts.map(|start| object.slice(start..start + 100))).await.unwrap();
                assert_eq!(read, starts.map(|start| bytes.slice(start as usize..start as usize + 100)));
                assert_eq!(objects.gets.take(), requests);
            }
        })
        .await;
    });
}
