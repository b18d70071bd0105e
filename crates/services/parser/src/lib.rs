//! Parses PostgreSQL's SQL in a number of steps that the text's length bounds.
//!
//! `sqlparser` tries some constructs in several ways, so the time for nested ones doubles with each level. This is a
//! crate apart so that it can be fuzzed without building DataFusion again.

mod walk;

use std::any::TypeId;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use sqlparser::ast::{Expr, Statement};
use sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use squawk_parser::{EntryPoint, LexedStr, StrStep};

pub use walk::{Node, NodeMut, Syntax, edit, edit_expressions, walk, walk_expressions};

/// How deeply the parser may recurse. A statement may be 100 deep, and a level such as `1 + (SELECT …)` takes several calls.
pub const MOST_NESTED_CALLS: usize = 410;

const FREE_STEPS: usize = 2000;
const STEPS_PER_TOKEN: usize = 100;

/// The statements in `text`. One that takes too many steps fails as one that is nested too deeply does.
///
/// ```
/// use sqlparser::parser::ParserError;
///
/// assert_eq!(weir_parser::parse("SELECT 1; SELECT 2").unwrap().len(), 2);
/// let dear = format!("SELECT {}1", "position(".repeat(40));
/// assert_eq!(weir_parser::parse(&dear), Err(ParserError::RecursionLimitExceeded));
/// ```
pub fn parse(text: &str) -> Result<Vec<Statement>, ParserError> {
    parse_tokens(Tokenizer::new(&POSTGRES, text).tokenize_with_location()?)
}

/// The same, for a text that has already been split into tokens.
pub fn parse_tokens(mut tokens: Vec<TokenWithSpan>) -> Result<Vec<Statement>, ParserError> {
    // Each look ahead would walk over these again, however many there are.
    tokens.dedup_by(|next, first| matches!((&first.token, &next.token), (Token::Whitespace(_), Token::Whitespace(_))));
    let dialect = Metered { steps_left: Cell::new(FREE_STEPS + STEPS_PER_TOKEN * tokens.len()), ..Metered::default() };
    let parse_all = || {
        let mut parser =
            Parser::new(&dialect).with_recursion_limit(MOST_NESTED_CALLS).with_tokens_with_locations(tokens);
        let statements = parser.parse_statements()?;
        // It takes a stray `END` for that of a block, and stops there without an error.
        parser.expect_token(&Token::EOF).map(|_| statements)
    };
    match catch_unwind(AssertUnwindSafe(parse_all)) {
        Ok(outcome) => outcome,
        Err(cause) if cause.is::<OutOfSteps>() => Err(ParserError::RecursionLimitExceeded),
        Err(panic) => resume_unwind(panic),
    }
}

/// What is wrong with `text` by PostgreSQL's whole grammar, of which [`parse`] knows only a part.
///
/// ```
/// assert_eq!(weir_parser::syntax_error("SELECT 1 BETWEEN SYMMETRIC 2 AND 0"), None);
/// assert!(weir_parser::syntax_error("SELECT 1 FROM").is_some());
/// ```
pub fn syntax_error(text: &str) -> Option<String> {
    let lexed = LexedStr::new(text);
    let mut first = lexed.errors().next().map(|(_, reason)| reason.to_owned());
    lexed.intersperse_trivia(&EntryPoint::SourceFile.parse(&lexed.to_input()), &mut |step| {
        if let StrStep::Error { msg, .. } = step {
            first.get_or_insert_with(|| msg.into());
        }
    });
    first
}

const POSTGRES: PostgreSqlDialect = PostgreSqlDialect {};

/// PostgreSQL's dialect, for which each of the parser's questions is a step.
#[derive(Debug, Default)]
struct Metered {
    steps_left: Cell<usize>,
    /// The outermost calls that have been read, by where they begin, each with where it ends.
    calls: RefCell<BTreeMap<usize, (Expr, usize)>>,
    /// Whether the parser is about to read a call on behalf of [`Metered::call`].
    is_asked_back: Cell<bool>,
}

struct OutOfSteps;

impl Metered {
    /// The parser reads each argument twice, first as its name. So the calls in it are remembered.
    fn call(&self, parser: &mut Parser) -> Result<Expr, ParserError> {
        let start = parser.index();
        if let Some((call, end)) = self.calls.borrow().get(&start) {
            while parser.index() < *end {
                parser.advance_token();
            }
            if parser.index() > *end {
                parser.prev_token();
            }
            return Ok(call.clone());
        }
        self.is_asked_back.set(true);
        let (call, mut calls) = (parser.parse_prefix()?, self.calls.borrow_mut());
        drop(calls.split_off(&start));
        calls.insert(start, (call.clone(), parser.index()));
        Ok(call)
    }

    fn step(&self) {
        match self.steps_left.get().checked_sub(1) {
            Some(left) => self.steps_left.set(left),
            // Most questions cannot be answered with an error, and the parser takes errors as a cue to try another way.
            None => resume_unwind(Box::new(OutOfSteps)),
        }
    }
}

macro_rules! delegate {
    ($($method:ident($($argument:ident: $kind:ty),*) -> $answer:ty;)*) => {
        $(fn $method(&self, $($argument: $kind),*) -> $answer {
            self.step();
            POSTGRES.$method($($argument),*)
        })*
    };
    ($($flag:ident)*) => {
        delegate! { $($flag() -> bool;)* }
    };
}

/// It must have every method that `PostgreSqlDialect` has of its own. The fuzz target compares the two.
impl Dialect for Metered {
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.step();
        let [name, next] = [0, 1].map(|at| &parser.peek_nth_token_ref(at).token);
        let is_call = matches!((name, next), (Token::Word(_), Token::LParen));
        (is_call && !self.is_asked_back.take()).then(|| self.call(parser))
    }

    delegate! {
        dialect() -> TypeId;
        identifier_quote_style(identifier: &str) -> Option<char>;
        is_delimited_identifier_start(character: char) -> bool;
        is_identifier_start(character: char) -> bool;
        is_identifier_part(character: char) -> bool;
        is_custom_operator_part(character: char) -> bool;
        is_reserved_for_identifier(keyword: Keyword) -> bool;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        prec_value(precedence: Precedence) -> u8;
    }
    delegate! {
        allow_extract_custom allow_extract_single_quotes supports_alter_column_type_using
        supports_array_typedef_with_brackets supports_bitwise_shift_operators supports_comma_separated_trim
        supports_comment_on supports_comment_optimizer_hint supports_create_index_with_clause
        supports_create_table_like_parenthesized supports_empty_projections supports_explain_with_utility_options
        supports_factorial_operator supports_filter_during_aggregation supports_geometric_types supports_group_by_expr
        supports_insert_table_alias supports_interval_options supports_listen_notify supports_load_extension
        supports_named_fn_args_with_colon_operator supports_named_fn_args_with_expr_name supports_nested_comments
        supports_notnull_operator supports_numeric_literal_underscores supports_select_wildcard_with_alias
        supports_set_names supports_string_escape_constant supports_unicode_string_literal supports_xml_expressions
    }
}
