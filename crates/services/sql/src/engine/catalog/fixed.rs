//! What every PostgreSQL 15 has in its catalog: the tables' columns, and the rows of built-in things. See `postgres.sql`.

use std::sync::LazyLock;

use weir_dialect::{Declared, TypeName};

pub(super) const NULL: &str = "\\N";

pub(super) struct Table {
    /// 0 for rows that are no table's.
    pub oid: u32,
    pub is_view: bool,
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: Vec<TableColumn>,
    pub rows: Vec<Vec<&'static str>>,
}

pub(super) struct TableColumn {
    pub name: &'static str,
    pub kind: TypeName,
    pub is_nullable: bool,
}

/// One of a table's fixed rows.
#[derive(Clone, Copy)]
pub(super) struct Fixed(&'static Table, &'static [&'static str]);

pub(super) static TABLES: LazyLock<Vec<Table>> = LazyLock::new(|| {
    let mut tables: Vec<Table> = Vec::new();
    for line in include_str!("postgres.txt").lines() {
        let Some(heading) = line.strip_prefix("# ") else {
            tables.last_mut().expect("a heading comes first").rows.push(line.split('\t').collect());
            continue;
        };
        let words: Vec<_> = heading.split(' ').collect();
        let (oid, columns) =
            (words[0].parse().expect("it is a number"), words[4..].iter().copied().map(column).collect());
        tables.push(Table {
            oid,
            is_view: words[1] != "r",
            schema: words[2],
            name: words[3],
            columns,
            rows: Vec::new(),
        });
    }
    tables
});

fn column(written: &'static str) -> TableColumn {
    let (name, kind) = written.trim_end_matches('!').split_once(':').expect("a column has a type");
    let kind = match kind {
        "varchar3" => TypeName { kind: weir_dialect::Type::Text, declared: Some(Declared::Varchar(Some(3))) },
        _ => TypeName::named(kind).expect("the dialect has the catalog's types"),
    };
    TableColumn { name, kind, is_nullable: !written.ends_with('!') }
}

pub(super) fn table(schema: &str, name: &str) -> Option<&'static Table> {
    TABLES.iter().find(|table| (table.schema, table.name) == (schema, name))
}

/// Whether PostgreSQL has a function of this name, or a view, whose name comes with its schema.
pub(super) fn is_postgresqls(name: &str) -> bool {
    table("-", "others").is_some_and(|names| names.rows.iter().any(|row| row[0] == name))
}

/// The first row of a table of `pg_catalog` that has `value` in `column`.
pub(super) fn find(name: &str, column: &str, value: impl ToString) -> Option<Fixed> {
    let (table, value) = (table("pg_catalog", name)?, value.to_string());
    let at = table.columns.iter().position(|it| it.name == column)?;
    table.rows.iter().find(|row| row[at] == value).map(|row| Fixed(table, row))
}

impl Fixed {
    pub fn get(self, column: &str) -> &'static str {
        self.1[self.0.columns.iter().position(|it| it.name == column).expect("the table has that column")]
    }

    pub fn oid(self) -> u32 {
        self.get("oid").parse().expect("it is a number")
    }
}
