//! Walks over syntax trees.
//!
//! `sqlparser` compiles a walk over its whole grammar, 1,200 functions, for each visitor and each closure that it is
//! given. Here it is given one visitor that reads and one that edits. See journal/build-time.md.

use std::ops::ControlFlow;

use sqlparser::ast::{
    Expr, ObjectName, Query, Select, SetExpr, Statement, TableFactor, Visit, VisitMut, Visitor, VisitorMut,
};

/// What a walk has come to. It comes to a node before the node's parts.
#[allow(missing_docs, reason = "each is named after its node")]
pub enum Node<'a> {
    Statement(&'a Statement),
    Query(&'a Query),
    Select(&'a Select),
    Table(&'a ObjectName),
    Expression(&'a Expr),
    /// The walk has been through all parts of the expression.
    EndOfExpression(&'a Expr),
}

/// What a walk that edits has come to.
pub enum NodeMut<'a> {
    /// It comes before its parts.
    Select(&'a mut Select),
    /// It comes after its parts, so what is put in its place is not walked.
    Expression(&'a mut Expr),
}

/// Shows `visit` each node of `syntax`, until it breaks.
///
/// ```
/// use std::ops::ControlFlow;
/// use weir_parser::{Node, walk};
///
/// let statements = weir_parser::parse("SELECT (SELECT 1 FROM inner_table) FROM outer_table").unwrap();
/// let first_table = walk(&statements, |node| match node {
///     Node::Table(name) => ControlFlow::Break(name.to_string()),
///     _ => ControlFlow::Continue(()),
/// });
/// assert_eq!(first_table, ControlFlow::Break("inner_table".into()));
/// ```
pub fn walk<B>(syntax: &impl Syntax, mut visit: impl FnMut(Node) -> ControlFlow<B>) -> ControlFlow<B> {
    let mut outcome = ControlFlow::Continue(());
    _ = syntax.read(&mut |node| visit(node).map_break(|value| outcome = ControlFlow::Break(value)));
    outcome
}

/// Like [`walk`], for expressions alone.
pub fn walk_expressions<B>(syntax: &impl Syntax, mut visit: impl FnMut(&Expr) -> ControlFlow<B>) -> ControlFlow<B> {
    walk(syntax, |node| if let Node::Expression(it) = node { visit(it) } else { ControlFlow::Continue(()) })
}

/// Lets `edit` change each node of `syntax`, until it breaks.
pub fn edit<B>(syntax: &mut impl Syntax, mut edit: impl FnMut(NodeMut) -> ControlFlow<B>) -> ControlFlow<B> {
    let mut outcome = ControlFlow::Continue(());
    _ = syntax.edit(&mut |node| edit(node).map_break(|value| outcome = ControlFlow::Break(value)));
    outcome
}

/// Like [`edit`], for expressions alone.
pub fn edit_expressions<B>(
    syntax: &mut impl Syntax,
    mut change: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    edit(syntax, |node| if let NodeMut::Expression(it) = node { change(it) } else { ControlFlow::Continue(()) })
}

/// A node at which a walk can start.
pub trait Syntax {
    #[doc(hidden)]
    fn read(&self, visit: &mut dyn FnMut(Node) -> ControlFlow<()>) -> ControlFlow<()>;
    #[doc(hidden)]
    fn edit(&mut self, edit: &mut dyn FnMut(NodeMut) -> ControlFlow<()>) -> ControlFlow<()>;
}

macro_rules! syntax {
    ($($node:ty),*) => {$(
        impl Syntax for $node {
            fn read(&self, visit: &mut dyn FnMut(Node) -> ControlFlow<()>) -> ControlFlow<()> {
                Visit::visit(self, &mut Reader(visit))
            }

            fn edit(&mut self, edit: &mut dyn FnMut(NodeMut) -> ControlFlow<()>) -> ControlFlow<()> {
                VisitMut::visit(self, &mut Editor(edit))
            }
        }
    )*};
}

syntax!(Vec<Statement>, Statement, Query, SetExpr, TableFactor, Expr);

struct Reader<'a>(&'a mut dyn FnMut(Node) -> ControlFlow<()>);

impl Visitor for Reader<'_> {
    type Break = ();

    fn pre_visit_statement(&mut self, statement: &Statement) -> ControlFlow<()> {
        self.0(Node::Statement(statement))
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.0(Node::Query(query))
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.0(Node::Select(select))
    }

    fn pre_visit_relation(&mut self, table: &ObjectName) -> ControlFlow<()> {
        self.0(Node::Table(table))
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.0(Node::Expression(expression))
    }

    fn post_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.0(Node::EndOfExpression(expression))
    }
}

struct Editor<'a>(&'a mut dyn FnMut(NodeMut) -> ControlFlow<()>);

impl VisitorMut for Editor<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.0(NodeMut::Select(select))
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<()> {
        self.0(NodeMut::Expression(expression))
    }
}
