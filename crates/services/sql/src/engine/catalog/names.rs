//! Finds things by their names along `search_path`, and writes the names of things.

use weir_dialect::{Reg, quote_identifier};

use super::relations::{Relation, oid_of};
use super::{Catalog, OWNER, TEMPORARY, fixed, types};
use crate::error::{Result, SqlError, SqlState};
use crate::variables::{USER, split_names};

impl Catalog {
    /// With their numbers, which are PostgreSQL's where it has them.
    pub(super) fn schemas(&self) -> Vec<(&str, u32)> {
        let mut all = vec![("pg_catalog", 11), ("public", 2200), ("information_schema", 13207)];
        let number = |name: &str| if name == "log" { 16384 } else { oid_of(&format!("schema {name}"), 0) };
        all.extend(self.tables.schemas.iter().map(|name| (name.as_str(), number(name))));
        all.extend((!self.profile.objects.temporaries.is_empty()).then_some((TEMPORARY, 16385)));
        all
    }

    pub(super) fn schema(&self, name: &str) -> Option<(&str, u32)> {
        let name = if name == "pg_temp" { TEMPORARY } else { name };
        self.schemas().into_iter().find(|(known, _)| *known == name)
    }

    /// The schemas of `search_path` that exist, perhaps `with_implicit` ones in front.
    pub(super) fn path(&self, with_implicit: bool) -> Vec<&str> {
        let listed = split_names(self.profile.variables.search_path(), ',').unwrap_or_default();
        let mut path: Vec<&str> = Vec::new();
        for name in listed.iter().map(|it| if it == "$user" { self.user() } else { it }) {
            path.extend(self.schema(name).map(|(name, _)| name).filter(|name| !path.contains(name)));
        }
        let implicit =
            [TEMPORARY, "pg_catalog"].into_iter().filter(|it| !path.contains(it) && self.schema(it).is_some());
        implicit.filter(|_| with_implicit).chain(path.iter().copied()).collect()
    }

    /// The ledger's owner, and whoever asks.
    pub(super) fn roles(&self) -> Vec<(&str, u32)> {
        let other = Some(self.user()).filter(|name| *name != USER).map(|name| (name, oid_of(name, 0)));
        [(USER, OWNER)].into_iter().chain(other).collect()
    }

    /// Every table, view and index: its number, its name, and the relation that it is or belongs to.
    fn classes(&self) -> impl Iterator<Item = (u32, &str, &Relation)> {
        self.relations().iter().flat_map(|it| {
            [(it.oid, it.name.as_str(), it)]
                .into_iter()
                .chain(it.key.as_ref().map(|key| (key.index, key.name.as_str(), it)))
        })
    }

    fn class_named(&self, schema: Option<&str>, name: &str) -> Option<u32> {
        let path = schema.map_or_else(|| self.path(true), |it| Vec::from_iter(self.schema(it).map(|(name, _)| name)));
        let find = |schema| self.classes().find(|(_, own, relation)| *own == name && relation.schema == schema);
        path.into_iter().find_map(find).map(|(oid, ..)| oid)
    }

    /// Whether the table, view or index can be named without its schema. `None` if there is none.
    pub(super) fn is_visible(&self, oid: u32) -> Option<bool> {
        self.classes().find(|it| it.0 == oid).map(|(_, name, _)| self.class_named(None, name) == Some(oid))
    }

    /// `None` if nothing has that number.
    pub(super) fn written_name(&self, kind: Reg, oid: u32) -> Option<String> {
        let find =
            |all: Vec<(&str, u32)>| all.into_iter().find(|it| it.1 == oid).map(|(name, _)| quote_identifier(name));
        match kind {
            Reg::Class => {
                let (_, name, relation) = self.classes().find(|it| it.0 == oid)?;
                let schema = if self.is_visible(oid)? {
                    String::new()
                } else {
                    format!("{}.", quote_identifier(&relation.schema))
                };
                Some(schema + &quote_identifier(name))
            }
            Reg::Type => types::formatted(oid, None),
            Reg::Proc => fixed::find("pg_proc", "oid", oid).map(|it| quote_identifier(it.get("proname"))),
            Reg::Namespace => find(self.schemas()),
            Reg::Role => find(self.roles()),
        }
    }

    /// `None` if nothing has that name, which is `written` as in a statement.
    pub(super) fn number(&self, kind: Reg, written: &str) -> Option<u32> {
        let parts = if kind == Reg::Type { Vec::new() } else { split_names(written, '.')? };
        match (kind, &parts.iter().map(String::as_str).collect::<Vec<_>>()[..]) {
            (Reg::Type, _) => types::named(written),
            (Reg::Class, [name]) => self.class_named(None, name),
            (Reg::Class, [schema, name] | [crate::variables::DATABASE, schema, name]) => {
                self.class_named(Some(schema), name)
            }
            (Reg::Proc, [name] | ["pg_catalog", name]) => {
                fixed::find("pg_proc", "proname", name).map(fixed::Fixed::oid)
            }
            (Reg::Namespace, [name]) => self.schema(name).map(|(_, oid)| oid),
            (Reg::Role, [name]) => self.roles().into_iter().find(|it| it.0 == *name).map(|(_, oid)| oid),
            _ => None,
        }
    }

    pub(super) fn number_or_fail(&self, kind: Reg, written: &str) -> Result<u32> {
        if written == "-" { Ok(0) } else { self.number(kind, written).ok_or_else(|| missing(kind, written)) }
    }
}

pub(super) fn missing(kind: Reg, name: &str) -> SqlError {
    let (state, what) = match kind {
        Reg::Class => (SqlState::UNKNOWN_TABLE, "relation"),
        Reg::Type => (SqlState::UNKNOWN_SETTING, "type"),
        Reg::Proc => (SqlState::UNKNOWN_FUNCTION, "function"),
        Reg::Namespace => (SqlState::new("3F000"), "schema"),
        Reg::Role => (SqlState::UNKNOWN_SETTING, "role"),
    };
    state.error(format!("{what} \"{name}\" does not exist"))
}
