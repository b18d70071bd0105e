//! The SQL that makes one of a job's tables.
//!
//! Workers write to `NAME_changes`, whose view hides all beyond the newest published epoch. Publishing merges a keyed
//! table's changes into `NAME_rows`, so reading the current rows costs the same however many changes are kept.

use weir_ledger::{ColumnSchema, ColumnType, TableSchema};

use crate::names::list;

/// The server passes writes through a view of just one table. This second one prevents that, and costs a query nothing.
const READ_ONLY: &str = "(SELECT) AS _read_only";

/// A condition: the reader has not asked to do without the changes that are gone.
const IS_STRICT: &str = "current_setting('weir.expired_changes', true) IS DISTINCT FROM 'skip'";

/// Tells whether a table that exists is the one that the job declares.
pub(crate) fn definition(table: &TableSchema) -> String {
    let columns = list(table.columns.iter().map(|column| declaration(column, column.nullable)));
    let key = list(key(table).map(name));
    format!("{columns}; key: {key}; deletes: {}", table.deletes)
}

/// What readers see: a name in their schema, and its query.
pub(crate) struct View {
    pub name: String,
    query: String,
}

impl View {
    /// Those of the sink's own tables.
    pub fn of_epochs() -> [View; 3] {
        [("epochs", "epoch, committed_at"), ("epoch_offsets", "*"), ("log_gaps", "*")].map(|(name, columns)| View {
            name: name.to_owned(),
            query: format!("SELECT {columns} FROM {name}, {READ_ONLY}"),
        })
    }

    pub fn of(table: &TableSchema) -> Vec<View> {
        let (own, columns) = (&table.name, list(table.columns.iter().map(name)));
        if !table.is_keyed() {
            return vec![View { name: own.clone(), query: published_changes(table) }];
        }
        let mut current = format!("SELECT {columns}, epoch FROM {own}_rows, {READ_ONLY}");
        if let Some([short, long]) = by_length(table) {
            current = format!("{current} WHERE {short} UNION ALL {current} WHERE {long}");
        }
        vec![View::of_changes_after_loss(table), View { name: own.clone(), query: current }]
    }

    /// The view by which readers follow `table`, in the form that fails a reader who has seen a lost epoch.
    ///
    /// A table without a key gets this form only after a loss, since the server cannot scan it in parallel.
    pub fn of_changes_after_loss(table: &TableSchema) -> View {
        let (name, guard) = match table.is_keyed() {
            true => (format!("{}_changes", table.name), expired_rows(table)),
            false => (table.name.clone(), ends_of_gaps(table)),
        };
        View { name, query: format!("{guard} {}", published_changes(table)) }
    }

    pub fn create(&self, schema: &str) -> String {
        format!(r#"CREATE VIEW "{schema}"."{}" AS {};"#, self.name, self.query)
    }

    /// Its grants stay. This fails if the view is missing, which would otherwise get those of default privileges.
    pub fn replace(&self, schema: &str) -> String {
        let view = format!(r#""{schema}"."{}""#, self.name);
        format!("SELECT FROM {view} WHERE false; CREATE OR REPLACE VIEW {view} AS {};", self.query)
    }
}

fn published_changes(table: &TableSchema) -> String {
    let (own, columns) = (&table.name, list(table.columns.iter().map(name)));
    let deleted = if table.deletes { ", deleted" } else { "" };
    format!("SELECT {columns}, epoch{deleted} FROM {own}_changes, {READ_ONLY} WHERE epoch <= (SELECT head FROM job)")
}

pub(crate) fn create(schema: &str, table: &TableSchema) -> String {
    let own = &table.name;
    // A deletion has only its key.
    let stored = list(table.columns.iter().map(|column| declaration(column, column.nullable || table.deletes)));
    let flag = if table.deletes { ", deleted boolean NOT NULL" } else { "" };
    let early = if has_times_in_key(table) { ", _early bytea NOT NULL" } else { "" };
    let mut statements = format!(
        "CREATE TABLE {own}_changes ({stored}{flag}, epoch bigint NOT NULL, _order bigint NOT NULL{early});
        CREATE INDEX ON {own}_changes (epoch); SELECT start_count('{own}_changes');"
    );
    if table.is_keyed() {
        statements.extend([current_rows(table), merge_function(table)]);
    }
    statements.extend(View::of(table).iter().map(|view| view.create(schema)));
    statements
}

/// A row for each expired epoch and each gap, of which only `epoch` can be looked at without an error, and which cannot be returned.
///
/// A view cannot see its reader's condition. But the server applies that first, as the cheaper one, wherever it can.
fn expired_rows(table: &TableSchema) -> String {
    let cell = |column: &ColumnSchema| format!("expired(epoch)::{} AS {}", type_name(column), name(column));
    let deleted = if table.deletes { ", expired(epoch)::boolean AS deleted" } else { "" };
    let cells = list(table.columns.iter().map(cell));
    format!(
        "SELECT {cells}, epoch{deleted} FROM epochs
        WHERE {IS_STRICT} AND epoch <= (SELECT trimmed FROM job) AND expired(epoch) IS NULL
        UNION ALL SELECT {cells}, epoch{deleted} FROM lost_epochs WHERE {IS_STRICT} AND expired(epoch) IS NULL
        UNION ALL"
    )
}

/// A row for the first and for the last epoch of each gap, neither of which can be returned.
///
/// A table without a key may be read whole, so only a reader whose condition begins inside a gap must fail. Such a
/// condition lets the gap's last epoch through, and not its first. The first leaves a note for the last in a setting.
/// The other cells are volatile, which keeps the server from applying the reader's conditions on them to these rows.
fn ends_of_gaps(table: &TableSchema) -> String {
    let cells = table.columns.iter().map(|it| format!("random()::text::{} AS {}", type_name(it), name(it)));
    let (cells, deleted) = (list(cells), if table.deletes { ", random()::text::boolean AS deleted" } else { "" });
    let note = |value: &str| format!("set_config('weir.passed_gap', {value}, true) IS NULL");
    let (clear, leave) = (note("''"), note("(_place + 1)::text"));
    format!(
        "SELECT {cells}, epoch{deleted} FROM unnest(ARRAY(
            SELECT unnest(ARRAY[(SELECT coalesce(max(epoch), 0) + 1 FROM epochs WHERE epoch < _gap.epoch), _gap.epoch])
            FROM lost_epochs AS _gap
        )) WITH ORDINALITY AS _end (epoch, _place)
        WHERE {IS_STRICT} AND NOT (SELECT {clear}) AND CASE
            WHEN _place % 2 = 1 THEN {leave}
            WHEN current_setting('weir.passed_gap') = _place::text THEN {clear}
            ELSE expired(epoch) IS NULL
        END
        UNION ALL"
    )
}

fn current_rows(table: &TableSchema) -> String {
    let (own, first, identity) = (&table.name, name(&table.columns[0]), identity(table, ""));
    let columns = list(table.columns.iter().map(|column| declaration(column, column.nullable)));
    let early = if has_times_in_key(table) { ", _early bytea NOT NULL" } else { "" };
    // The unique index holds only digests of text, so it cannot serve a reader.
    let lookup = by_length(table).map_or(String::new(), |[short, long]| {
        format!(
            "CREATE INDEX ON {own}_rows ({first}) WHERE {short};
            CREATE INDEX ON {own}_rows USING hash ({first}) WHERE {long};"
        )
    });
    // The room left in each page lets a row be rewritten without touching any index.
    format!(
        "CREATE TABLE {own}_rows ({columns}, epoch bigint NOT NULL{early}) WITH (fillfactor = 70);
        CREATE UNIQUE INDEX ON {own}_rows ({identity}); {lookup} SELECT start_count('{own}_rows');"
    )
}

/// If the key begins with text: the conditions for the rows where that is short, and long. Each has an index.
///
/// A B-tree takes no long entry, a hash index is slow with many equal ones, and SP-GiST needs gigabytes for a megabyte.
fn by_length(table: &TableSchema) -> Option<[String; 2]> {
    let first = key(table).next().filter(|column| column.kind == ColumnType::Text)?;
    Some(["<=", ">"].map(|sign| format!("octet_length({}) {sign} 2000", name(first))))
}

/// All times before PostgreSQL's calendar are `-infinity`. A hidden column, `_early`, then keeps such keys apart.
pub(crate) fn has_times_in_key(table: &TableSchema) -> bool {
    key(table).any(|column| column.kind == ColumnType::Timestamp)
}

/// Keeps the last change of each key in epoch `$1` and applies it. Drops the changes after `$2`, up to `$3`.
///
/// It keeps both tables' counts and digests. A row that was inserted, and not updated, has an `xmax` of 0.
pub(crate) fn merge_function(table: &TableSchema) -> String {
    let (own, columns, key) = (&table.name, list(table.columns.iter().map(name)), list(key(table).map(name)));
    let early = if has_times_in_key(table) { ", _early" } else { "" };
    let values = table.columns[table.key_columns..].iter().map(name).chain(["epoch".to_owned()]);
    let updates = list(values.map(|column| format!("{column} = excluded.{column}")));
    let [identity, existing, changed] = ["", "_row.", "_change."].map(|prefix| identity(table, prefix));
    let (deletions, upserts) = match table.deletes {
        false => (String::new(), ""),
        true => (
            format!(
                "DELETE FROM {own}_rows AS _row USING {own}_changes AS _change
                WHERE _change.epoch = $1 AND _change.deleted AND ({existing}) = ({changed});
                GET DIAGNOSTICS removed = ROW_COUNT;"
            ),
            "AND NOT deleted",
        ),
    };
    format!(
        "CREATE OR REPLACE FUNCTION {own}_merge(bigint, bigint, bigint) RETURNS void LANGUAGE plpgsql AS $$
        #variable_conflict use_column
        DECLARE
            replaced record; removed bigint := 0; former numeric; added record; trimmed record;
        BEGIN
            WITH gone AS (
                DELETE FROM {own}_changes AS _row USING (
                    SELECT tableoid, ctid, row_number() OVER (PARTITION BY {key}{early} ORDER BY _order DESC) AS rank
                    FROM {own}_changes WHERE epoch = $1
                ) AS _ranked WHERE _ranked.rank > 1 AND _row.tableoid = _ranked.tableoid AND _row.ctid = _ranked.ctid
                RETURNING digest_of(_row) AS digest
            ) SELECT count(*), coalesce(sum(digest), 0) AS sum INTO replaced FROM gone;
            SELECT coalesce(sum((SELECT digest_of(_row) FROM {own}_rows AS _row WHERE ({existing}) = ({changed}))), 0)
            INTO former FROM {own}_changes AS _change WHERE _change.epoch = $1;
            {deletions}
            WITH written AS (
                INSERT INTO {own}_rows AS _row SELECT {columns}, epoch{early} FROM {own}_changes WHERE epoch = $1 {upserts}
                ON CONFLICT ({identity}) DO UPDATE SET {updates} RETURNING xmax = 0 AS is_new, digest_of(_row) AS digest
            ) SELECT count(*) FILTER (WHERE is_new), coalesce(sum(digest), 0) AS sum INTO added FROM written;
            WITH gone AS (
                DELETE FROM {own}_changes AS _row WHERE epoch > $2 AND epoch <= $3 RETURNING digest_of(_row) AS digest
            ) SELECT count(*), coalesce(sum(digest), 0) AS sum INTO trimmed FROM gone;
            PERFORM add_to_count('{own}_rows', added.count - removed, added.sum - former),
                add_to_count('{own}_changes', -replaced.count - trimmed.count, -replaced.sum - trimmed.sum);
        END $$;"
    )
}

/// What the unique index holds. An entry takes at most 2.7 KB, and a longer key must not stop a decided epoch.
fn identity(table: &TableSchema, prefix: &str) -> String {
    let parts = key(table).map(|column| match (column.kind, name(column)) {
        // `convert_to` may not be used in an index, and this gives the same bytes.
        (ColumnType::Text, name) => {
            format!("sha256(decode(replace({prefix}{name}, chr(92), repeat(chr(92), 2)), 'escape'))")
        }
        (ColumnType::Bytes, name) => format!("sha256({prefix}{name})"),
        (_, name) => format!("{prefix}{name}"),
    });
    list(parts.chain(has_times_in_key(table).then(|| format!("{prefix}_early"))))
}

fn key(table: &TableSchema) -> impl Iterator<Item = &ColumnSchema> {
    table.columns[..table.key_columns].iter()
}

fn name(column: &ColumnSchema) -> String {
    format!("\"{}\"", column.name)
}

fn declaration(column: &ColumnSchema, is_nullable: bool) -> String {
    format!("{} {}{}", name(column), type_name(column), if is_nullable { "" } else { " NOT NULL" })
}

fn type_name(column: &ColumnSchema) -> String {
    match column.kind {
        ColumnType::BigInt => "bigint",
        ColumnType::Numeric { scale } => return format!("numeric(38, {scale})"),
        ColumnType::Double => "double precision",
        ColumnType::Text => "text",
        ColumnType::Bytes => "bytea",
        ColumnType::Boolean => "boolean",
        ColumnType::Timestamp => "timestamptz",
    }
    .to_owned()
}
