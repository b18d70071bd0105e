//! The functions that describe the server and the session. Each takes and gives its values as text.

use std::sync::Arc;

use weir_dialect::{CatalogFunction, Items, Reg, Stability, Type, TypeName, quote_identifier};

use super::relations::{Key, Relation};
use super::{Catalog, fixed, rows, types};
use crate::error::{Result, SqlState};
use crate::variables::{Assignment, DATABASE};

/// Its arguments are not `NULL`, but for those whose type has a `?`, which are then [`fixed::NULL`].
type Body = fn(&Catalog, &[&str]) -> Result<Option<String>>;

/// For what no object of the ledger has, such as a default or a trigger, or what is not known of it.
const NOTHING: Body = |_, _| Ok(None);

/// Each is a name, the result's type, and the parameters' types. Those after a `/` may be left out.
static FUNCTIONS: &[(&str, Body)] = &[
    ("current_schema name", |it, _| Ok(it.path(false).first().map(|name| name.to_string()))),
    ("current_schemas _name bool", |it, a| give(it.path(a[0] == "t").into_iter().map(Some).collect::<Items>())),
    ("current_setting text text / bool", current_setting),
    ("set_config text text text? bool?", set_config),
    ("pg_backend_pid int4", |it, _| give(it.profile.process.0)),
    ("pg_is_in_recovery bool", |_, _| give(false)),
    ("pg_client_encoding name", |_, _| give("UTF8")),
    ("getdatabaseencoding name", |_, _| give("UTF8")),
    ("pg_encoding_to_char name int4", |_, a| match a[0] == rows::UTF8.to_string() {
        true => give("UTF8"),
        false => Err(SqlState::NOT_SUPPORTED.error("the only encoding is UTF8")),
    }),
    ("pg_char_to_encoding int4 name", |_, a| match crate::variables::is_utf8(a[0]) {
        true => give(rows::UTF8),
        false => Err(SqlState::NOT_SUPPORTED.error("the only encoding is UTF8")),
    }),
    ("pg_listening_channels _text", |it, _| give(it.profile.objects.channels.iter().map(Some).collect::<Items>())),
    // No advisory lock can be taken.
    ("pg_advisory_unlock_all void", |_, _| give("")),
    ("pg_my_temp_schema oid", |it, _| give(it.schema(super::TEMPORARY).map_or(0, |(_, oid)| oid))),
    ("pg_is_other_temp_schema bool oid", |_, _| give(false)),
    ("to_regclass regclass text", |it, a| Ok(it.number(Reg::Class, a[0]).map(|oid| oid.to_string()))),
    ("to_regtype regtype text", |it, a| Ok(it.number(Reg::Type, a[0]).map(|oid| oid.to_string()))),
    ("to_regproc regproc text", |it, a| Ok(it.number(Reg::Proc, a[0]).map(|oid| oid.to_string()))),
    ("to_regnamespace regnamespace text", |it, a| Ok(it.number(Reg::Namespace, a[0]).map(|oid| oid.to_string()))),
    ("to_regrole regrole text", |it, a| Ok(it.number(Reg::Role, a[0]).map(|oid| oid.to_string()))),
    ("format_type text oid int4?", |_, a| match oid(a[0]) {
        0 => give("-"),
        kind => give(types::formatted(kind, a[1].parse().ok()).unwrap_or("???".into())),
    }),
    ("pg_get_userbyid name oid", |it, a| match it.roles().into_iter().find(|role| role.1 == oid(a[0])) {
        Some((name, _)) => give(name),
        None => give(format_args!("unknown (OID={})", a[0])),
    }),
    ("pg_table_is_visible bool oid", |it, a| Ok(it.is_visible(oid(a[0])).map(|it| it.to_string()))),
    ("pg_type_is_visible bool oid", |_, a| is_built_in("pg_type", a[0])),
    ("pg_function_is_visible bool oid", |_, a| is_built_in("pg_proc", a[0])),
    ("pg_collation_is_visible bool oid", |_, a| is_built_in("pg_collation", a[0])),
    ("pg_opclass_is_visible bool oid", |_, a| is_built_in("pg_opclass", a[0])),
    ("pg_opfamily_is_visible bool oid", |_, a| is_built_in("pg_opfamily", a[0])),
    ("pg_operator_is_visible bool oid", NOTHING),
    ("pg_conversion_is_visible bool oid", NOTHING),
    ("pg_statistics_obj_is_visible bool oid", NOTHING),
    ("pg_ts_config_is_visible bool oid", NOTHING),
    ("pg_ts_dict_is_visible bool oid", NOTHING),
    ("pg_ts_parser_is_visible bool oid", NOTHING),
    ("pg_ts_template_is_visible bool oid", NOTHING),
    ("pg_get_indexdef text oid / int4 bool", index_definition),
    ("pg_get_constraintdef text oid / bool", |it, a| {
        let table = it.keyed(|key| key.constraint == oid(a[0]));
        Ok(table.and_then(|table| Some(format!("{} ({})", table.key.as_ref()?.kind(), table.key_list()))))
    }),
    ("pg_get_viewdef text regclass / bool", |it, a| Ok(it.view_definition(oid(a[0])))),
    ("pg_get_function_result text oid", |_, a| Ok(type_list(a[0], "prorettype"))),
    ("pg_get_function_arguments text oid", |_, a| Ok(type_list(a[0], "proargtypes"))),
    ("pg_get_function_identity_arguments text oid", |_, a| Ok(type_list(a[0], "proargtypes"))),
    ("pg_get_function_sqlbody text oid", NOTHING),
    ("pg_get_expr text pg_node_tree oid / bool", NOTHING),
    ("pg_get_triggerdef text oid / bool", NOTHING),
    ("pg_get_ruledef text oid / bool", NOTHING),
    ("pg_get_partkeydef text oid", NOTHING),
    ("pg_partition_ancestors _regclass regclass", NOTHING),
    ("pg_get_partition_constraintdef text oid", NOTHING),
    ("pg_get_statisticsobjdef text oid", NOTHING),
    ("pg_get_statisticsobjdef_columns text oid", NOTHING),
    ("pg_get_serial_sequence text text text", |it, a| it.number_or_fail(Reg::Class, a[0]).map(|_| None)),
    ("pg_relation_is_publishable bool regclass", |it, a| Ok(it.is_visible(oid(a[0])).map(|_| false.to_string()))),
    ("pg_tablespace_location text oid", |_, _| give("")),
    ("obj_description text oid / name", NOTHING),
    ("shobj_description text oid name", NOTHING),
    ("col_description text oid int4", NOTHING),
    ("pg_relation_size int8 regclass / text", |it, a| match a.get(1) {
        None | Some(&"main") => relation_size(it, a),
        Some(&("fsm" | "vm" | "init")) => no_size(it, a),
        Some(_) => Err(SqlState::INVALID_ARGUMENT.error("invalid fork name")),
    }),
    ("pg_table_size int8 regclass", relation_size),
    ("pg_indexes_size int8 regclass", no_size),
    ("pg_total_relation_size int8 regclass", relation_size),
    ("pg_database_size int8 name", |it, a| match a[0] {
        DATABASE => ledger_size(it),
        other => Err(SqlState::UNKNOWN_DATABASE.error(format!("database \"{other}\" does not exist"))),
    }),
    ("pg_database_size int8 oid", |it, a| if oid(a[0]) == rows::DATABASE_OID { ledger_size(it) } else { Ok(None) }),
    ("pg_tablespace_size int8 name", |it, a| match a[0] {
        "pg_default" => ledger_size(it),
        "pg_global" => give(0),
        other => Err(SqlState::new("42704").error(format!("tablespace \"{other}\" does not exist"))),
    }),
    ("pg_tablespace_size int8 oid", |it, a| if oid(a[0]) == rows::TABLESPACE { ledger_size(it) } else { Ok(None) }),
    ("acldefault _aclitem char oid", default_rights),
];

pub(super) fn find(catalog: Arc<Catalog>, name: &str, arguments: &[Option<Type>]) -> Option<CatalogFunction> {
    let named = |kind: &str| TypeName::named(kind.trim_end_matches('?')).expect("the dialect has these types");
    let (words, body) =
        FUNCTIONS.iter().filter(|it| it.0.split(' ').next() == Some(name)).find_map(|(signature, body)| {
            let (all, needed) =
                (signature.split(' ').filter(|it| *it != "/"), signature.split(' ').take_while(|it| *it != "/"));
            let words: Vec<_> = all.take(2 + arguments.len()).collect();
            let is_name_for_oid = words.get(2) == Some(&"name") && arguments[0].is_some_and(|it| it != Type::Text);
            (words.len() == 2 + arguments.len() && words.len() >= needed.count() && !is_name_for_oid)
                .then_some((words, *body))
        })?;
    if name == "set_config" {
        catalog.effects().variables.get_or_insert_with(|| catalog.profile.variables.clone());
    }
    let stability = match name {
        "set_config" | "current_setting" if catalog.effects().variables.is_some() => Stability::Volatile,
        "pg_backend_pid" => Stability::Stable,
        _ => Stability::Repeatable,
    };
    let (name, result, parameters) = (words[0], named(words[1]), words[2..].iter().copied().map(named).collect());
    let body = move |texts: &[Option<&str>]| {
        let texts =
            texts.iter().zip(&words[2..]).map(|(text, kind)| text.or(kind.ends_with('?').then_some(fixed::NULL)));
        texts.collect::<Option<Vec<_>>>().map_or(Ok(None), |texts| body(&catalog, &texts))
    };
    Some(CatalogFunction { name, parameters, result, stability, body: Arc::new(body) })
}

fn give(value: impl ToString) -> Result<Option<String>> {
    Ok(Some(value.to_string()))
}

fn oid(text: &str) -> u32 {
    text.parse().expect("the dialect has written it")
}

/// An index and a table of the catalog have no files. A topic's size is not known.
fn relation_size(catalog: &Catalog, arguments: &[&str]) -> Result<Option<String>> {
    let Some(relation) = catalog.relations().iter().find(|it| it.oid == oid(arguments[0])) else {
        return no_size(catalog, arguments);
    };
    match (relation.schema.as_str(), catalog.profile.objects.temporary(&relation.name).map(|it| &it.definition)) {
        (super::TEMPORARY, Some(crate::objects::Definition::Table(rows))) => give(rows.len()),
        (super::TEMPORARY | "pg_catalog" | "information_schema", _) => give(0),
        _ => Ok((catalog.tables.size)(&relation.ledger_name())?.map(|bytes| bytes.to_string())),
    }
}

fn no_size(catalog: &Catalog, arguments: &[&str]) -> Result<Option<String>> {
    Ok(catalog.is_visible(oid(arguments[0])).map(|_| 0.to_string()))
}

fn ledger_size(catalog: &Catalog) -> Result<Option<String>> {
    let size = |name: &String| Ok((catalog.tables.size)(name)?.unwrap_or(0));
    give(catalog.tables.schema.table_names().iter().map(size).sum::<Result<u64>>()?)
}

fn is_built_in(table: &str, oid: &str) -> Result<Option<String>> {
    Ok(fixed::find(table, "oid", oid).map(|_| true.to_string()))
}

fn type_list(function: &str, column: &str) -> Option<String> {
    let types = fixed::find("pg_proc", "oid", function)?.get(column).split_whitespace();
    Some(types.map(|it| types::formatted(oid(it), None)).collect::<Option<Vec<_>>>()?.join(", "))
}

fn current_setting(catalog: &Catalog, arguments: &[&str]) -> Result<Option<String>> {
    match catalog.effects().variables.as_ref().unwrap_or(&catalog.profile.variables).get(arguments[0]) {
        Err(_) if arguments.get(1) == Some(&"t") => Ok(None),
        value => give(value?),
    }
}

/// The session makes the same change once the query has ended.
fn set_config(catalog: &Catalog, arguments: &[&str]) -> Result<Option<String>> {
    let (name, value, local) = (arguments[0], arguments[1], arguments[2] == "t");
    if value == fixed::NULL {
        return Err(SqlState::NOT_SUPPORTED.error("set_config to NULL is not supported; use RESET"));
    }
    let mut effects = catalog.effects();
    let variables = effects.variables.as_mut().expect("they were copied when it was bound");
    variables.set(name, value)?;
    let (shown, planned) = (variables.get(name).unwrap_or(value).to_owned(), &catalog.profile.variables);
    let changes_zone = variables.zone() != planned.zone();
    let changes_rows = variables.epochs() != planned.epochs() || variables.skips_expired() != planned.skips_expired();
    let reads_tables = !effects.tables.is_empty() || !effects.reads.is_empty();
    if !effects.only_gives_settings
        && ((changes_zone || changes_rows) && reads_tables || changes_zone && !effects.only_sets)
    {
        let message = format!("a query cannot change {name} for itself; call set_config in a statement of its own");
        return Err(SqlState::NOT_SUPPORTED.error(message));
    }
    effects.assignments.retain(|it| !it.name.eq_ignore_ascii_case(name) || local && !it.local);
    effects.assignments.push(Assignment { name: name.into(), value: value.into(), local });
    give(shown)
}

fn index_definition(catalog: &Catalog, arguments: &[&str]) -> Result<Option<String>> {
    let Some(table) = catalog.keyed(|key| key.index == oid(arguments[0])) else { return Ok(None) };
    Ok(match arguments[1..] {
        [] | ["0", "f"] => table.index_definition(&table.qualified_name()),
        ["0", _] => catalog.written_name(Reg::Class, table.oid).and_then(|name| table.index_definition(&name)),
        [position, _] => {
            let column = position.parse::<usize>().ok().and_then(|position| table.key_columns().nth(position - 1));
            Some(column.map_or(String::new(), |column| quote_identifier(&column.name)))
        }
        _ => return Err(SqlState::UNKNOWN_FUNCTION.error("pg_get_indexdef takes one argument or three")),
    })
}

/// What an object's list of rights stands for while it is `NULL`.
fn default_rights(catalog: &Catalog, arguments: &[&str]) -> Result<Option<String>> {
    let (everybody, owner) = match arguments[0] {
        "c" => ("", ""),
        "r" => ("", "arwdDxt"),
        "s" => ("", "rwU"),
        "d" => ("Tc", "CTc"),
        "f" => ("X", "X"),
        "l" | "T" => ("U", "U"),
        "L" => ("", "rw"),
        "n" => ("", "UC"),
        "p" => ("", "sA"),
        "t" => ("", "C"),
        "F" | "S" => ("", "U"),
        other => return Err(SqlState::INVALID_ARGUMENT.error(format!("unrecognized object type: {other}"))),
    };
    let name = catalog.written_name(Reg::Role, oid(arguments[1])).unwrap_or(arguments[1].into());
    let items = [("", everybody), (name.as_str(), owner)].into_iter().filter(|(_, rights)| !rights.is_empty());
    give(items.map(|(user, rights)| Some(format!("{user}={rights}/{name}"))).collect::<Items>())
}

impl Catalog {
    fn keyed(&self, is_wanted: impl Fn(&Key) -> bool) -> Option<&Relation> {
        self.relations().iter().find(|it| it.key.as_ref().is_some_and(&is_wanted))
    }

    /// That of a temporary view as it was written, or the one that stands for a stream.
    pub(super) fn view_definition(&self, oid: u32) -> Option<String> {
        let view = self.relations().iter().find(|it| it.oid == oid)?;
        if view.schema != super::TEMPORARY {
            return self.tables.streams.contains(&view.ledger_name()).then(|| view.stream_definition());
        }
        match &self.profile.objects.temporary(&view.name)?.definition {
            crate::objects::Definition::View { query, .. } => Some(format!("{};", String::from_utf8_lossy(query))),
            crate::objects::Definition::Table(_) => None,
        }
    }
}
