//! `ALTER … SET (inherited = 'allow')`: new readers may take a source or a view as it is, though it may lack records.
//!
//! They read it through a node that has its name. No other query plans to that node, so none gets its rows by chance.

use sqlparser::tokenizer::Token;
use weir_dialect::{Result, SqlState, quote_identifier};

use super::statements::Statement;
use super::{Planner, folded};
use crate::plan::{Relation, RelationKind};

/// The relation that `statement` marks, if it is such a statement and well formed.
pub(super) fn marked_by(statement: &Statement) -> Option<String> {
    let name = if statement.has(1, "source") { 2 } else { 3 };
    let has_kind = name == 2 || statement.has(1, "materialized") && statement.has(2, "view");
    let has_words = statement.has(0, "alter") && statement.has(name + 1, "set") && statement.has(name + 3, "inherited");
    let rest = Vec::from_iter(statement.tokens.get(name + 2..)?.iter().map(|it| &it.token));
    let has_value = matches!(rest[..], [Token::LParen, _, Token::Eq, Token::SingleQuotedString(value), Token::RParen] if value == "allow");
    Some(folded(&statement.word(name).filter(|_| has_kind && has_words && has_value)?))
}

impl Planner<'_> {
    /// The relation's own statement has done the work, so that readers may come before this one.
    pub(super) fn alter(&self, statement: &Statement) -> Result<()> {
        let relation = marked_by(statement).and_then(|name| self.graph.plan.relation(&name));
        let is_meant = |it: &&Relation| it.inherited.is_some() && it.is_source() == statement.has(1, "source");
        relation.filter(is_meant).map(drop).ok_or_else(|| {
            SqlState::NOT_SUPPORTED.error(
                "a job can only have ALTER SOURCE name SET (inherited = 'allow') or ALTER MATERIALIZED VIEW name SET \
                 (inherited = 'allow'), after the statement that creates it",
            )
        })
    }
}

impl Relation {
    fn is_source(&self) -> bool {
        matches!(self.kind, RelationKind::Source { .. })
    }

    /// The statement that lets new readers take it as it is.
    pub fn inheriting_statement(&self) -> String {
        let kind = if self.is_source() { "SOURCE" } else { "MATERIALIZED VIEW" };
        format!("ALTER {kind} {} SET (inherited = 'allow');", quote_identifier(&self.name))
    }
}
