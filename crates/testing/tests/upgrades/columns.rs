//! An upgrade adds a column to a table.

use weir::Pipeline;
use weir::ledger::{Cells, ColumnType, Ledger, Row, TableSchema};
use weir_testing::run;

use crate::upgrades::job::{Counted, NUMBERS, counts, send_round, settle, with};
use crate::upgrades::refusals::refuse;

struct Noted<const IS_NULLABLE: bool>(Counted);

impl<const IS_NULLABLE: bool> Row for Noted<IS_NULLABLE> {
    fn schema() -> TableSchema {
        let add = if IS_NULLABLE { TableSchema::nullable } else { TableSchema::column };
        add(Counted::schema(), "note", ColumnType::Text)
    }

    fn write(&self, cells: &mut Cells<'_>) {
        self.0.write(cells);
        cells.text("noted");
    }
}

fn noting<const IS_NULLABLE: bool>(pipeline: &Pipeline) {
    let rows =
        counts(pipeline).into_stream().map(|(number, count)| Noted::<IS_NULLABLE>(Counted(number, count, [0; 2])));
    rows.write_to(Ledger::new(pipeline).table());
}

#[test]
fn an_added_column_is_null_in_the_rows_of_a_program_that_lacks_it() {
    let plain = || with(|_, counts| counts);
    run(plain(), async move |cluster| {
        let column = "column note of table counts";
        send_round(cluster).await;
        cluster.commit().await;
        refuse(cluster, noting::<false>, "only add nullable columns at the end").await;
        cluster.simulation().crash_at("coordinator-after-decision");
        assert_eq!(Vec::from_iter(cluster.upgrade(noting::<true>, &[]).await.unwrap().added), [column]);
        settle(cluster).await;
        send_round(cluster).await;
        cluster.commit().await;

        refuse(cluster, plain(), &format!("--drop '{column}'")).await;
        cluster.upgrade(plain(), &[column]).await.unwrap();
        settle(cluster).await;
        send_round(cluster).await;
        let rows = |number| {
            [(1, "NULL"), (2, "noted"), (3, "NULL")].map(|(count, note)| format!("{number} {count} 0 0 {note}"))
        };
        let mut expected = Vec::from_iter((0..NUMBERS).flat_map(rows));
        expected.sort();
        assert_eq!(cluster.rows("counts").await, expected);
    });
}
