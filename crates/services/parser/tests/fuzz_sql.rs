//! Fuzz targets for the text of statements.
//!
//! Instrument: `weir-parser`, `sqlparser`.

use sqlparser::ast::Statement;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::Token;
use weir_fuzz::{Limit, Target};

const STATEMENTS: [&str; 7] = [
    "SELECT month, sum(charge)::numeric(10, 2) FILTER (WHERE a IS NOT NULL) FROM bills b GROUP BY ROLLUP (1) LIMIT $1",
    "WITH RECURSIVE r(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM r) SELECT * FROM (r JOIN (SELECT 1) s ON true)",
    "SELECT CASE WHEN x IN (1, 2.5e3) THEN E'a\\n' ELSE U&'\\0041' END, $a$b$a$ || \"c\" /* /* d */ */ -- e",
    "SELECT position('a' IN b), trim(BOTH 'x' FROM y), substring(a FROM 1 FOR 2), extract(year FROM t), CAST(a AS int[])",
    "SELECT rank() OVER (PARTITION BY a ORDER BY b ROWS 1 PRECEDING), t AT TIME ZONE 'UTC', INTERVAL '1' day",
    "EXPLAIN SELECT ARRAY[1][1], NOT EXISTS (SELECT), a = ANY($2), b NOT LIKE 'c' ESCAPE 'd', (a, b) > (1, 2), 1 << 2",
    "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING; CREATE TABLE t (a int PRIMARY KEY); COPY t TO STDOUT",
];

/// Each would take days without a limit on steps, or is like one that would.
const NESTED: [&str; 6] = ["position(", "cast(", "array[", "case ", "(select * from (", "not interval "];

#[test]
fn no_text_is_dear_to_parse() {
    let nested = NESTED.map(|level| format!("SELECT {}1", level.repeat(40)));
    // A node of the syntax tree takes some kilobytes, and a text may have one for every few bytes.
    let limit = Limit { memory_per_byte: 4096, cpu_per_byte: 10 * Limit::DEFAULT.cpu_per_byte, ..Limit::DEFAULT };
    Target::new("sql-text").limit(limit).seeds(STATEMENTS.map(String::from).into_iter().chain(nested)).run(|input| {
        let Ok(text) = str::from_utf8(input) else { return };
        let outcome = weir_parser::parse(text);
        if outcome == Err(ParserError::RecursionLimitExceeded) {
            assert!(!STATEMENTS.contains(&text));
        } else if !text.contains("/*") && !text.contains("--") {
            // Comments are left out, since the library keeps some of them as hints.
            assert_eq!(outcome.ok(), parse_without_limit(text));
        }
    });
}

/// What the library makes of `text`, if it reads all of it.
fn parse_without_limit(text: &str) -> Option<Vec<Statement>> {
    let mut parser = Parser::new(&PostgreSqlDialect {})
        .with_recursion_limit(weir_parser::MOST_NESTED_CALLS)
        .try_with_sql(text)
        .ok()?;
    parser.parse_statements().ok().filter(|_| parser.peek_token() == Token::EOF)
}
