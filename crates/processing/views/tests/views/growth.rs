//! Small rows whose computed values are large.

use std::sync::Arc;

use datafusion::arrow::array::Int32Array;
use weir_views::{Changes, Failures, Plan};

#[test]
fn rows_that_grow_are_computed_in_pieces_and_none_fails_for_that() {
    let job = "CREATE SOURCE s (n INT) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT repeat('x', n) FROM s";
    let input = Changes { columns: vec![Arc::new(Int32Array::from(vec![1 << 20; 100]))], weights: vec![1; 100] };
    let (mut failures, mut rows) = (Failures::new(), 0);
    Plan::new(job).unwrap().nodes[1].apply_in_pieces(&input, &mut failures, &mut |piece| {
        assert!(piece.len() <= 16, "a piece has {} MiB", piece.len());
        rows += piece.len();
    });
    assert_eq!((rows, failures), (100, Failures::new()));
}
