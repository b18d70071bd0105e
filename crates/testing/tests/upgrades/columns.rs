//! An upgrade adds a column to a table.

use weir::Pipeline;
use weir::connections::Postgres;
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

#[test]
fn a_table_in_postgresql_offers_no_change_of_columns() {
    run(noting::<true>, async |cluster| {
        let can_add = |tool| weir::Destination::can_add_columns(&Ledger::detached(&tool).table::<Counted>());
        let mut tool = cluster.tool();
        let [host, database, schema, user] = ["localhost", "weir", "public", "weir"].map(String::from);
        let server =
            Postgres { host, port: 1, database, schema, user, password_file: None, tls: None, clear_text: false };
        tool.connections.postgres = Some(server);
        assert_eq!([can_add(cluster.tool()), can_add(tool)], [true, false]);
    });
}
