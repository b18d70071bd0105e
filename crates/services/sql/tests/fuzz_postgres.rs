//! Fuzz targets for the messages of the PostgreSQL port. `weir-parser` has the one for SQL.
//!
//! Instrument: `weir-sql`, `weir-dialect`, `weir-security`.

use weir_fuzz::{Limit, Target};
use weir_sql::fuzzing;

#[test]
fn openings() {
    let seeds: [&[u8]; 4] = [
        b"\0\x03\0\0user\0weir\0options\0-c weir.epoch=2 --statement_timeout=5s\0application_name\0psql\0\0",
        b"\x04\xd2\x16\x2f",
        b"\x04\xd2\x16\x2e\0\0\0\x01\0\0\0\x02",
        b"SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc",
    ];
    Target::new("postgres-opening").seeds(seeds).run(fuzzing::opening);
}

/// An input is a message's type, and its body.
#[test]
fn messages() {
    let seeds: [&[u8]; 12] = [
        b"QSELECT t.*, a AS b FROM s.t t WHERE (a IN (1, '2'::int)) AND b = ANY($1::text[]) AND c BETWEEN -1 AND $2 ORDER BY c DESC LIMIT 1\0",
        b"QSELECT weir.wait_for('a', $1::int, 2) AS e; SELECT a FROM t WHERE a = ANY(ARRAY[1, 2]) AND b < 3\0",
        b"QCOPY (SELECT 1) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (a), NULL 'x'); COPY a.b (c) TO STDOUT CSV QUOTE AS '|'\0",
        b"QPREPARE p (int[]) AS TABLE a; EXECUTE p (ARRAY[1, 2]); DECLARE c BINARY CURSOR WITH HOLD FOR VALUES (1); FETCH 2 c\0",
        b"QSET search_path = a, \"b,c\"; SET TIME ZONE INTERVAL '-01:30'; SET a.b = -1; CREATE TEMP VIEW v (a) AS SELECT 1\0",
        b"QBEGIN READ ONLY; SET LOCAL weir.epoch = 2; SET TIME ZONE 'UTC'; SAVEPOINT \"a\"; SELECT E'\\n', $a$;$a$ -- \xc3\xbc\0",
        b"QSET statement_timeout TO '5s';\r\nSHOW ALL; /* ; */ DEALLOCATE ALL; ROLLBACK TO a; SET application_name = U&'b'\0",
        b"Pname\0SELECT $1\0\0\x01\0\0\0\x14",
        b"Bportal\0name\0\0\x01\0\x01\0\x02\0\0\0\x01a\xff\xff\xff\xff\0\x01\0\0",
        b"Eportal\0\0\0\0\x05",
        b"DSname\0",
        b"CPportal\0",
    ];
    // One byte can be a token, which takes about a hundred in a vector that doubles.
    let limit = Limit { memory_per_byte: 512, ..Limit::DEFAULT };
    Target::new("postgres-message").limit(limit).seeds(seeds).run(|input| {
        if let [kind, body @ ..] = input {
            fuzzing::message(*kind, body);
        }
    });
}

/// An input is a type's id in two bytes, and a value.
#[test]
fn parameters() {
    let seeds: [(u16, &[u8]); 14] = [
        (1007, b"[0:1]={7, \"8\"}"),
        (3802, br#"{"b": [1e2, "\u00e9"], "a": null}"#),
        (16, b"t"),
        (17, b"\\x00ff"),
        (20, b"\0\0\0\0\0\0\0\x05"),
        (701, b"-1.5e300"),
        (1700, b"\0\x02\0\0\x40\0\0\x02\0\x0c\x13\x88"),
        (1700, b"12.5e-3"),
        (1082, b"2027-01-05"),
        (1184, b"2027-01-05 01:02:03.5+01"),
        (1186, b"1 day -2:03:04.5"),
        (1009, b"{a,\"b\",NULL}"),
        (1231, b"{1.5,2}"),
        (1016, b"\0\0\0\x01\0\0\0\0\0\0\0\x14\0\0\0\x01\0\0\0\x01\0\0\0\x08\0\0\0\0\0\0\0\x05"),
    ];
    let seeds = seeds.map(|(kind, value)| [&kind.to_be_bytes(), value].concat());
    // One comma can be an element of an array, and `1e1999` a `jsonb` number of 2,000 digits.
    let limit = Limit { memory_per_byte: 2048, ..Limit::DEFAULT };
    Target::new("postgres-parameter").limit(limit).seeds(seeds).run(|input| {
        if let Some((kind, value)) = input.split_first_chunk() {
            fuzzing::parameter(u16::from_be_bytes(*kind).into(), value);
        }
    });
}
