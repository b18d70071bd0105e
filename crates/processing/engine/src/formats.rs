//! Notices when what is stored or sent changes its form, so that nobody forgets to raise its version.
//!
//! It sees types, and not what their values mean. It does not see the catalog's replies, or the stores' messages.

use serde::de::DeserializeOwned;
use weir_catalog::{AnyCommand, AnyQuery, Catalog, Tokenizer};
use weir_state::Shape;

use crate::checkpoint::Manifest;
use crate::protocol::{Hello, Notice, Order, PeerMessage};
use crate::report::JobReport;
use crate::stored::Origin;

fn mark<T: DeserializeOwned>() -> u16 {
    Tokenizer::new(0).bytes(format!("{:?}", Shape::of::<T>()).as_bytes()).0 as u16
}

#[test]
fn a_format_that_changes_gets_a_new_version() {
    let formats = [
        ("the voter's journal 7, the machine's folder 7, WME8", vec![mark::<Catalog>(), mark::<AnyCommand>()]),
        ("WME8", vec![mark::<AnyQuery>()]),
        ("the checkpoint 10", vec![mark::<Manifest>()]),
        ("the exported savepoint 8", vec![mark::<Origin>()]),
        ("WEN8", vec![mark::<Hello>(), mark::<Order>(), mark::<Notice>(), mark::<PeerMessage>()]),
        ("WJR6", vec![mark::<JobReport>()]),
    ];
    let known: [&[u16]; 6] = [&[29955, 17594], &[26434], &[12661], &[9519], &[46447, 6487, 35659, 33853], &[36215]];
    let changed = Vec::from_iter(formats.iter().zip(known).filter(|((_, marks), known)| marks != known).map(|it| it.0));
    assert!(changed.is_empty(), "raise these versions, and then note the new marks here: {changed:?}");
}
