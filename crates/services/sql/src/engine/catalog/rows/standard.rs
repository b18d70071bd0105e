//! The rows of `information_schema`.

use pgwire::api::Type;

use super::{Row, or_null};
use crate::engine::catalog::relations::Relation;
use crate::engine::catalog::{Catalog, TEMPORARY, types};
use crate::values::{Column, digits};
use crate::variables::{DATABASE, USER};

pub(super) fn rows(catalog: &Catalog, table: &str) -> Vec<Row> {
    let all = || catalog.relations().iter();
    // Each row of these is about one relation, whose name it begins with.
    let each = |of: &dyn Fn(&Relation) -> Vec<Row>| {
        let named = |it: &Relation| row![table_catalog = DATABASE, table_schema = it.schema, table_name = it.name];
        all().flat_map(|it| of(it).into_iter().map(move |row| [named(it), row].concat())).collect()
    };
    let key_row = |it: &Relation, more: Row| {
        let key = it.key.as_ref()?;
        Some(
            [row![constraint_catalog = DATABASE, constraint_schema = it.schema, constraint_name = key.name], more]
                .concat(),
        )
    };
    match table {
        "schemata" => catalog
            .schemas()
            .into_iter()
            .map(|(name, _)| row![catalog_name = DATABASE, schema_name = name, schema_owner = USER])
            .collect(),
        "tables" => each(&|it| {
            let kind = if it.schema == TEMPORARY {
                "LOCAL TEMPORARY"
            } else if it.is_view {
                "VIEW"
            } else {
                "BASE TABLE"
            };
            vec![row![table_type = kind, is_insertable_into = "NO", is_typed = "NO"]]
        }),
        "views" => each(&|it| {
            Vec::from_iter(it.is_view.then(|| {
                row![
                    view_definition = or_null(catalog.view_definition(it.oid)),
                    check_option = "NONE",
                    is_updatable = "NO",
                    is_insertable_into = "NO",
                    is_trigger_updatable = "NO",
                    is_trigger_deletable = "NO",
                    is_trigger_insertable_into = "NO",
                ]
            }))
        }),
        "columns" => {
            each(&|it| it.columns.iter().zip(1..).map(|((it, is_nullable), at)| column(it, at, *is_nullable)).collect())
        }
        "table_constraints" => each(&|it| {
            let more = row![
                constraint_type = or_null(it.key.as_ref().map(|key| key.kind())),
                nulls_distinct = or_null(it.key.as_ref().filter(|key| !key.is_primary).map(|_| "YES")),
                is_deferrable = "NO",
                initially_deferred = "NO",
                enforced = "YES"
            ];
            Vec::from_iter(key_row(it, more))
        }),
        "key_column_usage" => each(&|it| {
            let columns = it.key_columns().zip(1..);
            columns
                .filter_map(|(column, at): (_, i32)| {
                    key_row(it, row![column_name = column.name, ordinal_position = at])
                })
                .collect()
        }),
        "constraint_column_usage" => {
            each(&|it| it.key_columns().filter_map(|column| key_row(it, row![column_name = column.name])).collect())
        }
        "table_privileges" | "role_table_grants" => each(&|_| {
            vec![row![
                grantor = USER,
                grantee = catalog.user(),
                privilege_type = "SELECT",
                is_grantable = "NO",
                with_hierarchy = "YES"
            ]]
        }),
        _ => Vec::new(),
    }
}

fn column(column: &Column, position: i32, is_nullable: bool) -> Row {
    let Column { name, kind, modifier } = column;
    let number = |precision: i32, radix: i32, scale: Option<i32>| {
        row![numeric_precision = precision, numeric_precision_radix = radix, numeric_scale = or_null(scale)]
    };
    let sizes = match *kind {
        Type::VARCHAR if *modifier >= 4 => {
            row![character_maximum_length = modifier - 4, character_octet_length = (modifier - 4) * 4]
        }
        Type::VARCHAR | Type::TEXT => row![character_octet_length = 1 << 30],
        Type::NUMERIC => {
            digits(*modifier).map_or(row![numeric_precision_radix = 10], |(all, places)| number(all, 10, Some(places)))
        }
        Type::INT2 | Type::INT4 | Type::INT8 => number(i32::from(column.width()) * 8, 2, Some(0)),
        Type::FLOAT4 => number(24, 2, None),
        Type::FLOAT8 => number(53, 2, None),
        Type::DATE => row![datetime_precision = 0],
        Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::INTERVAL => row![datetime_precision = 6],
        _ => Vec::new(),
    };
    let data_type =
        if kind.name().starts_with('_') { Some("ARRAY".into()) } else { types::formatted(kind.oid(), None) };
    let all = row![
        column_name = name,
        ordinal_position = position,
        is_nullable = if is_nullable { "YES" } else { "NO" },
        data_type = or_null(data_type),
        udt_catalog = DATABASE,
        udt_schema = "pg_catalog",
        udt_name = kind.name(),
        dtd_identifier = position,
        is_self_referencing = "NO",
        is_identity = "NO",
        identity_cycle = "NO",
        is_generated = "NEVER",
        is_updatable = "NO",
    ];
    [all, sizes].concat()
}
