//! Tables in the format of 0.1.0. `checks/released` has whole clusters of that release.

use serde::{Deserialize, Serialize};
use weir_catalog::{Token, TokenRange, Tokenizer};
use weir_simulator::simulate;
use weir_state::released::{TableManifest, check_table, read_table};
use weir_state::{Files, Key, StateError, encode};

use crate::model::World;

/// A number that is read as another.
#[derive(PartialEq, Serialize, Deserialize, weir::Data)]
#[serde(from = "u64")]
pub struct Plus<const MORE: u64>(u64);

impl<const MORE: u64> From<u64> for Plus<MORE> {
    fn from(saved: u64) -> Self {
        Plus(saved.wrapping_add(MORE))
    }
}

#[test]
fn what_the_first_release_saved_is_read_as_it_was_written_or_as_it_was_read_then_and_in_no_third_way() {
    simulate(1, async |simulation| {
        let (world, (key, value), mut saved) = (World::new(&simulation, 1 << 20), (7u32, 99u64), Vec::new());
        encode(&(key, value), &mut saved);
        let ((span, _hold), token) = (
            world.files.writer(weir_state::Haste::Epoch).write(&[saved.clone().into()]).await,
            key.token(&world.tokenizer),
        );
        let (storage, range) = (&world.storage, TokenRange::ALL);
        let with_drift = |drift: u64| -> [TableManifest; 1] {
            let section = (Token(u64::MAX), 0u64, 1u64, span.length, (token.0 ^ token.0 >> 32) as u32, drift);
            [postcard::from_bytes(&postcard::to_stdvec(&vec![(span, range, vec![section])]).unwrap()).unwrap()]
        };
        assert!(read_table::<u32, u64>(storage, range, &with_drift(0)).await.unwrap().values().eq([&saved]));
        assert!(check_table::<u32, Plus<1>>(storage, range, &with_drift(0)).await.is_err());

        // That release summed what `Plus<1>` makes of the entry, into the last field of the section.
        let mut summed = Vec::new();
        encode(&(key, Plus::<1>::from(value)), &mut summed);
        summed.sort_unstable();
        let old = &with_drift(Tokenizer::new(0).bytes(&[summed, saved].concat()).0);
        check_table::<u32, Plus<0>>(storage, range, old).await.unwrap();
        check_table::<u32, Plus<1>>(storage, range, old).await.unwrap();
        assert!(matches!(check_table::<u32, Plus<2>>(storage, range, old).await, Err(StateError::TypeChanged(_))));
    });
}
