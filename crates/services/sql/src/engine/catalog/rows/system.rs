//! The rows of `pg_catalog` that describe the ledger and the session.

use weir_dialect::Items;

use super::{DATABASE_OID, Row, TABLESPACE, UTF8, or_null};
use crate::engine::catalog::relations::{Key, Relation};
use crate::engine::catalog::{Catalog, OWNER, TEMPORARY, fixed};
use crate::values::Column;
use crate::variables::{DATABASE, USER};

/// PostgreSQL's numbers for its usual kinds of table and index.
const HEAP: u32 = 2;
const BTREE: u32 = 403;

pub(super) fn rows(catalog: &Catalog, table: &str) -> Vec<Row> {
    let all = || catalog.relations().iter();
    let tables = || all().filter(|it| !it.is_view);
    let keyed = || all().filter_map(|it| Some((it, it.key.as_ref()?)));
    let namespace = |it: &Relation| catalog.schema(&it.schema).expect("every relation is in a schema").1;
    let roles = || catalog.roles().into_iter();
    match table {
        "pg_namespace" => {
            catalog.schemas().into_iter().map(|(name, oid)| row![oid = oid, nspname = name, nspowner = OWNER]).collect()
        }
        "pg_class" => all().flat_map(|it| classes(it, namespace(it))).collect(),
        "pg_attribute" => all().flat_map(attributes).collect(),
        "pg_index" => keyed().map(|(it, key)| index(it, key)).collect(),
        "pg_constraint" => keyed().map(|(it, key)| constraint(it, key, namespace(it))).collect(),
        "pg_database" => vec![row![
            oid = DATABASE_OID,
            datname = DATABASE,
            datdba = OWNER,
            encoding = UTF8,
            datlocprovider = 'c',
            datallowconn = true,
            datconnlimit = -1,
            dattablespace = TABLESPACE,
            datcollate = 'C',
            datctype = 'C',
        ]],
        "pg_authid" | "pg_roles" => roles()
            .map(|(name, oid)| {
                row![
                    oid = oid,
                    rolname = name,
                    rolsuper = false,
                    rolinherit = true,
                    rolcreaterole = false,
                    rolcreatedb = false,
                    rolcanlogin = true,
                    rolreplication = false,
                    rolbypassrls = false,
                    rolconnlimit = -1,
                ]
            })
            .collect(),
        "pg_user" => roles()
            .map(|(name, oid)| {
                row![
                    usename = name,
                    usesysid = oid,
                    usecreatedb = false,
                    usesuper = false,
                    userepl = false,
                    usebypassrls = false
                ]
            })
            .collect(),
        "pg_settings" => catalog
            .profile
            .variables
            .all()
            .map(|(name, value, default)| {
                row![name = name, setting = value, boot_val = default, pending_restart = false]
            })
            .collect(),
        "pg_tables" => tables()
            .map(|it| {
                row![
                    schemaname = it.schema,
                    tablename = it.name,
                    tableowner = USER,
                    hasindexes = it.key.is_some(),
                    hasrules = false,
                    hastriggers = false,
                    rowsecurity = false,
                ]
            })
            .collect(),
        "pg_views" => all()
            .filter(|it| it.is_view)
            .map(|it| {
                row![
                    schemaname = it.schema,
                    viewname = it.name,
                    viewowner = USER,
                    definition = or_null(catalog.view_definition(it.oid))
                ]
            })
            .collect(),
        "pg_indexes" => keyed()
            .map(|(it, key)| {
                row![
                    schemaname = it.schema,
                    tablename = it.name,
                    indexname = key.name,
                    indexdef = or_null(it.index_definition(&it.qualified_name())),
                ]
            })
            .collect(),
        "pg_stat_all_tables" | "pg_stat_user_tables" | "pg_statio_all_tables" | "pg_statio_user_tables" => tables()
            .filter(|it| it.schema != "pg_catalog" || table.contains("_all_"))
            .map(|it| row![relid = it.oid, schemaname = it.schema, relname = it.name])
            .collect(),
        _ => Vec::new(),
    }
}

/// The relation's row, and that of its index.
fn classes(relation: &Relation, namespace: u32) -> impl Iterator<Item = Row> {
    let class = |oid: u32, name: &str, kind: char, columns: usize| {
        let (method, identity, rows) = match kind {
            'r' => (HEAP, 'd', -1),
            'i' => (BTREE, 'n', 0),
            _ => (0, 'n', -1),
        };
        row![
            oid = oid,
            relname = name,
            relnamespace = namespace,
            relowner = OWNER,
            relam = method,
            reltuples = rows,
            relhasindex = kind == 'r' && relation.key.is_some(),
            relkind = kind,
            relnatts = columns,
            relhasrules = kind == 'v',
            relpersistence = if relation.schema == TEMPORARY { 't' } else { 'p' },
            relispopulated = true,
            relreplident = identity,
        ]
    };
    let own = class(relation.oid, &relation.name, if relation.is_view { 'v' } else { 'r' }, relation.columns.len());
    [own].into_iter().chain(relation.key.as_ref().map(|key| class(key.index, &key.name, 'i', key.columns.len())))
}

/// Those of the relation, and of its index.
fn attributes(relation: &Relation) -> impl Iterator<Item = Row> {
    let own = relation
        .columns
        .iter()
        .zip(1..)
        .map(|((column, is_nullable), at)| attribute(relation.oid, at, column, !is_nullable));
    let index = relation.key.as_ref().map_or(0, |key| key.index);
    own.chain(relation.key_columns().zip(1..).map(move |(column, at)| attribute(index, at, column, false)))
}

fn attribute(relation: u32, position: i16, column: &Column, is_required: bool) -> Row {
    let kind = type_of(column);
    row![
        attrelid = relation,
        attname = column.name,
        atttypid = column.kind.oid(),
        attstattarget = -1,
        attlen = kind.get("typlen"),
        attnum = position,
        attndims = u8::from(column.kind.name().starts_with('_')),
        attcacheoff = -1,
        atttypmod = column.modifier,
        attbyval = kind.get("typbyval"),
        attalign = kind.get("typalign"),
        attstorage = kind.get("typstorage"),
        attnotnull = is_required,
        attislocal = true,
        attcollation = kind.get("typcollation"),
    ]
}

fn type_of(column: &Column) -> fixed::Fixed {
    fixed::find("pg_type", "oid", column.kind.oid()).expect("the catalog has every column's type")
}

fn index(table: &Relation, key: &Key) -> Row {
    let each = |of: fn(&Column) -> &'static str| table.key_columns().map(of).collect::<Vec<_>>().join(" ");
    row![
        indexrelid = key.index,
        indrelid = table.oid,
        indnatts = key.columns.len(),
        indnkeyatts = key.columns.len(),
        indisunique = true,
        indisprimary = key.is_primary,
        indimmediate = true,
        indisvalid = true,
        indisready = true,
        indislive = true,
        indkey = positions(key).collect::<Vec<_>>().join(" "),
        indcollation = each(|it| type_of(it).get("typcollation")),
        indclass =
            each(|it| fixed::find("pg_opclass", "opcintype", it.kind.oid()).map_or("0", |class| class.get("oid"))),
        indoption = each(|_| "0"),
    ]
}

fn constraint(table: &Relation, key: &Key, namespace: u32) -> Row {
    row![
        oid = key.constraint,
        conname = key.name,
        connamespace = namespace,
        contype = if key.is_primary { 'p' } else { 'u' },
        convalidated = true,
        conrelid = table.oid,
        conindid = key.index,
        confupdtype = ' ',
        confdeltype = ' ',
        confmatchtype = ' ',
        conislocal = true,
        connoinherit = true,
        conkey = positions(key).map(Some).collect::<Items>(),
    ]
}

fn positions(key: &Key) -> impl Iterator<Item = String> {
    key.columns.iter().map(|at| (at + 1).to_string())
}
