//! Keys of `ROLLUP` and values on them, in spellings that PostgreSQL may or may not take for one.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::pair::{Tally, Verdict, random, rounds};
use super::queries::pair_with_tables;

/// Each line has spellings of about the same, with `@` for an operand of the type that the line gives.
const ANY_TYPE: &str = "@
    @ ¦ coalesce(@) ¦ coalesce(@, NULL) ¦ nullif(@, NULL) ¦ CASE WHEN true THEN @ END ¦ greatest(@)
    CASE WHEN @ IS NULL THEN NULL ELSE @ END ¦ CASE WHEN NOT @ IS NOT NULL THEN NULL ELSE @ END";
const NUMBERS: &str = "(@ / 3) ¦ (@ / (1 + 2)) ¦ (@ / '3') ¦ (@ / coalesce(3, 12)) ¦ (@ / greatest(3, 1)) ¦ (@ / 2)
    (@ + 1) ¦ (1 + @) ¦ (@ + (2 - 1)) ¦ (@ + (SELECT 1)) ¦ (@ + k) ¦ (@ + NULL)
    abs(@) ¦ (+ abs(@)) ¦ pg_catalog.abs(@) ¦ mod(@, 2) ¦ (@ % 2)
    coalesce(@, 77) ¦ coalesce(@, 77, 1) ¦ coalesce(NULL, @, 77) ¦ coalesce(3, @) ¦ (coalesce(3, @) + 1)
    (1 + (@ = 1)::int) ¦ (1 + (@ IN (1))::int) ¦ (1 + (NOT @ <> 1)::int) ¦ (1 + ((@ = 1) = true)::int)";
const DECIMALS: &str = "round(@) ¦ round(@, 0) ¦ round(@, 1)
    trunc(@) ¦ trunc(@, 0) ¦ @::numeric(9, 0)
    @::numeric ¦ @::numeric(38, 2) ¦ @::numeric(38, 2)::numeric
    log(abs(@) + 1) ¦ log(10, abs(@) + 1) ¦ log10(abs(@) + 1)";
const TEXTS: &str = "lpad(@, 5) ¦ lpad(@, 5, ' ') ¦ rpad(@, 5) ¦ rpad(@, 5, ' ')
    lower(@) ¦ lower(@::varchar) ¦ lower(@)::varchar ¦ upper(@)
    @::text ¦ @::varchar ¦ CAST(@ AS varchar) ¦ @::varchar(2) ¦ @::varchar(2)::varchar(9)
    trim(@) ¦ btrim(@) ¦ (@ || '1') ¦ (@ || 1) ¦ concat(@, 1)
    substr(@, 1, 2) ¦ substring(@ FOR 2) ¦ substring(@, 1, 2) ¦ left(@, 2)";
const TIMES: &str = "date_trunc('month', @) ¦ date_trunc('mon' || 'th', @) ¦ date_trunc('day', @)
    (@ + interval '1 day') ¦ (interval '1 day' + @) ¦ (@ + '1 day') ¦ (@ + make_interval(days => 1))
    @::date::timestamptz ¦ date(@)::timestamptz";
const DATES: &str = "(@ + 1) ¦ (1 + @) ¦ (@ - -1)
    (@ + interval '1 day')::date ¦ (interval '1 day' + @)::date ¦ (@::timestamp + interval '1 day')::date";
/// These give another type, so they come last.
const LAST: &str = "@::text ¦ ('' || @) ¦ concat(@) ¦ coalesce(@::text, 'all') ¦ length(@::text)
    (@ IS NULL) ¦ (NOT @ IS NOT NULL) ¦ (@ IS NOT NULL) ¦ (NOT @ IS NULL) ¦ ((@ IS NULL) = false)
    (@ = @) ¦ (NOT @ <> @) ¦ (@ BETWEEN @ AND @) ¦ (@ >= @) ¦ (@ >= @ AND true)";

#[test]
fn a_key_that_postgresql_would_find_elsewhere_or_lose_is_refused() {
    let pair = pair_with_tables();
    for sql in [
        "SELECT round(round(n)) FROM a GROUP BY round(n), ROLLUP (round(round(n, 0)))",
        "SELECT coalesce(round(n, 0), -1) FROM a GROUP BY ROLLUP (round(n), round(n, 0))",
        "SELECT '' || round(n) FROM a GROUP BY round(n), ROLLUP (round(n, 0)::text)",
        "SELECT date_part('day', t::date + 1) FROM a GROUP BY t::date + 1, ROLLUP (CAST(1 + t::date AS timestamp))",
        "SELECT (SELECT count(*) FROM c WHERE c.id = a.id / 3) FROM a GROUP BY ROLLUP (id, id / 3)",
        "SELECT NOT id > 3, count(*) FROM a GROUP BY ROLLUP (id > 3)",
        "SELECT count(*) FROM a GROUP BY ROLLUP (id > 0 AND id < 20) HAVING id > 0 AND id < 20",
        "SELECT coalesce(3, id) + 1 FROM a GROUP BY ROLLUP (coalesce(3, id))",
        "SELECT count(coalesce(3, id)) OVER () FROM a GROUP BY ROLLUP (coalesce(3, id))",
        "SELECT s::varchar || '' FROM a GROUP BY ROLLUP (s::varchar)",
        "SELECT count(*) FROM a GROUP BY k, ROLLUP (id BETWEEN 1 AND 5) HAVING CASE WHEN true THEN id BETWEEN 1 AND 5 END",
        "SELECT count(*) FROM a GROUP BY ROLLUP (id BETWEEN 1 AND 5) HAVING count(*) > 0 AND coalesce(NULL, id BETWEEN 1 AND 5)",
        "SELECT NOT CASE WHEN true THEN id > 3 END FROM a GROUP BY ROLLUP (id > 3)",
        "SELECT coalesce(a.id, c.id) FROM a FULL JOIN c USING (id) GROUP BY ROLLUP (id, a.id, c.id)",
        "SELECT coalesce(a.id, c.id) / 3 FROM a FULL JOIN c USING (id) GROUP BY a.id, c.id, ROLLUP (id / 3)",
        "SELECT id / 3 FROM a FULL JOIN c USING (id) GROUP BY id, ROLLUP (coalesce(a.id, c.id) / 3)",
        "SELECT (SELECT id) FROM a FULL JOIN c USING (id) GROUP BY a.id, c.id, ROLLUP (id)",
        "SELECT a.id + 0.5 FROM a LEFT JOIN (SELECT 1.0 id) c USING (id) GROUP BY a.id, ROLLUP (id)",
    ] {
        let verdict = pair.compare(sql);
        assert!(matches!(verdict, Verdict::Refused(_)), "{sql}: {verdict:?}");
    }
}

/// Among the places are `WHERE` and aggregates. Many of the draws are meant to be refused.
#[test]
fn drawn_spellings_of_keys_get_the_same_answer() {
    let (pair, mut random, mut tally) = (pair_with_tables(), random(), Tally::default());
    for _ in 0..rounds(2000) {
        let sql = draw(&mut random);
        match pair.compare(&sql) {
            // Only one of the two finds a key for each column, as with a plain `GROUP BY`. The other gives an error.
            Verdict::Wrong(why) if why.starts_with("PostgreSQL: error 42803") => {}
            Verdict::Failed(why) if why.starts_with("42803") => {}
            verdict => _ = tally.note("drawn", &sql, verdict),
        }
    }
    assert!(tally.same > tally.refused / 2, "too little was compared");
    println!("{} refused", std::mem::take(&mut tally.refused));
    tally.finish();
}

fn draw(random: &mut impl Rng) -> String {
    let columns: [(_, &[_]); 6] = [
        ("id", &[NUMBERS]),
        ("n", &[DECIMALS, NUMBERS]),
        ("n", &[DECIMALS]),
        ("s", &[TEXTS]),
        ("t", &[TIMES]),
        ("d", &[DATES]),
    ];
    let (column, forms) = columns.choose(random).unwrap();
    let lines: Vec<_> = forms.iter().chain([&ANY_TYPE]).flat_map(|forms| forms.lines()).collect();
    let [inner, mut outer] = [(); 2].map(|()| *lines.choose(random).unwrap());
    if random.random_ratio(1, 4) {
        outer = LAST.lines().collect::<Vec<_>>().choose(random).unwrap();
    }
    let first = spell(inner, column, random);
    let operands = [column.to_string(), first.clone(), spell(inner, column, random)];
    let second = spell(outer, operands.choose(random).unwrap(), random);
    let values = [
        first.clone(),
        second.clone(),
        spell(outer, &first, random),
        spell(outer, operands.choose(random).unwrap(), random),
        spell(LAST.lines().collect::<Vec<_>>().choose(random).unwrap(), &second, random),
    ];
    let places = [
        "SELECT @, count(*) FROM ‹groups›",
        "SELECT @, grouping(‹second›) FROM ‹groups›",
        "SELECT ‹first›, ‹second›, coalesce(@::text, 'all') FROM ‹groups›",
        "SELECT CASE WHEN grouping(‹first›) = 0 THEN @ END FROM ‹groups›",
        "SELECT count(*) FROM ‹groups› HAVING @ IS NULL",
        "SELECT count(@) OVER (), rank() OVER (ORDER BY @) FROM ‹groups›",
        "SELECT @ IN (SELECT @ FROM (SELECT *, t::date d FROM a) a) FROM ‹groups›",
        "SELECT (SELECT count(*) FROM c WHERE @ IS NULL) FROM ‹groups›",
        "SELECT ‹second›, count(@), count(*) FILTER (WHERE @ IS NULL) FROM ‹groups›",
    ];
    let sets = [
        "ROLLUP (‹first›, ‹second›)",
        "ROLLUP (‹second›, ‹first›)",
        "‹first›, ROLLUP (‹second›)",
        "CUBE (‹first›, ‹second›)",
        "GROUPING SETS (‹second›, ‹first›, k)",
        "ROLLUP (b, ‹second›)",
    ];
    let filter = ["", "", "WHERE @ IS NOT NULL"].choose(random).unwrap();
    let groups = format!("(SELECT *, t::date d FROM a OFFSET 0) a {filter} GROUP BY {}", sets.choose(random).unwrap());
    let sql = places.choose(random).unwrap().replace("‹groups›", &groups);
    sql.replace('@', values.choose(random).unwrap()).replace("‹first›", &first).replace("‹second›", &second)
}

fn spell(line: &str, operand: &str, random: &mut impl Rng) -> String {
    format!("({})", line.split('¦').collect::<Vec<_>>().choose(random).unwrap().trim().replace('@', operand))
}
