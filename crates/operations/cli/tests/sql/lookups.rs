//! The short path gives what the general path does. `WEIR_SEED` and `WEIR_LOOKUPS` choose other and more look-ups.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use weir_ledger::{ColumnType, RowBuffer};

use super::client::{Answer, Client};
use super::fixture::{Fixture, MONTH, START, schemas};
use crate::command::succeed;
use crate::sql_jobs::HELPERS;
use crate::tutorial::shell::Shell;

const INT8: u32 = 20;
const INT2: u32 = 21;
const INT4: u32 = 23;
const TEXT: u32 = 25;
const TIMESTAMPTZ: u32 = 1184;

#[test]
fn random_lookups_equal_the_general_paths_through_epochs_names_transactions_and_a_new_column() {
    let mut fixture = Fixture::start(3, 300, Duration::from_secs(3600));
    let mut random = StdRng::seed_from_u64(setting("WEIR_SEED", 1));
    let tables = [("bills", "account, month"), ("intervals", "meter, start"), ("held", "meter"), ("kinds", "name")];
    // Its cache holds a few files.
    let (cramped, _stop) = fixture.another_node(|settings| weir_sql::Settings { lookup_bytes: 40_000, ..settings });
    let mut clients = [fixture.client(), fixture.client(), fixture.client(), Client::connect(&cramped)];
    let (rounds, count) = (10, setting("WEIR_LOOKUPS", 800) / 10 / 16);
    let mut has_note = false;
    for round in 0..rounds {
        for _ in 0..2 {
            fixture.commit_with(|_| random_rows(&mut random, has_note));
        }
        match round {
            1 => drop(succeed(fixture.cluster.dir(), "epoch keep closed --dir .")),
            2 => drop(clients[1].rows("SET weir.epoch = 'closed'; SET TIME ZONE 'Asia/Kolkata'")),
            3 | 7 => drop(clients[2].rows("COMMIT; BEGIN; SELECT 1")),
            5 => {
                let [_, _, held, ..] = schemas();
                fixture.write(async |ledger| ledger.declare(&held.nullable("note", ColumnType::Text)).await.unwrap());
                has_note = true;
            }
            8 => drop(clients[1].rows("SET weir.epoch = 11")),
            _ => {}
        }
        std::thread::scope(|scope| {
            for client in &mut clients {
                let mut random = StdRng::from_rng(&mut random);
                scope.spawn(move || tables.map(|table| compare(client, &mut random, table, count)));
            }
        });
    }
    let short: u64 = clients.iter_mut().map(lookups).sum();
    println!("{short} of {} look-ups took the short path", rounds * 16 * count);
    assert!(short > rounds * 16 * count * 6 / 10, "only {short} took the short path");
}

#[test]
fn lookups_in_views_follow_deletes_an_upgrade_that_swaps_and_drops_them_and_a_restore() {
    let dir = tempfile::tempdir().unwrap();
    let mut shell = Shell::start(dir.path(), dir.path(), &dir.path().join("data"));
    let write_job = |first: &str, second: &str, rest: &str| {
        let job = format!(
            "CREATE SOURCE r (id BIGINT PRIMARY KEY, n INT, word TEXT, at TIMESTAMPTZ) WITH (topic = 'r');
            CREATE MATERIALIZED VIEW {first} AS SELECT n, at, count(*) AS records FROM r GROUP BY n, at;
            CREATE MATERIALIZED VIEW {second} AS SELECT word, n, sum(id) AS ids FROM r GROUP BY word, n; {rest}"
        );
        std::fs::write(dir.path().join("job.sql"), job).unwrap();
    };
    write_job("one", "other", "CREATE MATERIALIZED VIEW latest AS SELECT id, word FROM r;");
    succeed(&dir, "up --dir data --job job.sql --machines 1 --partitions 1 --interval 300ms");
    shell.run(HELPERS);
    let mut random = StdRng::seed_from_u64(setting("WEIR_SEED", 1));
    let connect =
        |shell: &mut Shell| Client::connect(shell.run("connect; echo $LEDGER\n").split(['@', '/']).nth(3).unwrap());
    let send = |shell: &mut Shell, client: &mut Client, random: &mut StdRng| {
        let mut record = || {
            let id = random.random_range(0..150);
            let n = ["null", "0", "1", "-7", "70000"].choose(random).unwrap();
            let word = ["null", r#""""#, r#""a""#, r#""b c""#].choose(random).unwrap();
            let at = format!("2027-01-01T0{}:00:00Z", random.random_range(0..5));
            let value = format!(r#"{{"id": {id}, "n": {n}, "word": {word}, "at": "{at}"}}"#);
            format!("{{\"id\": {id}}}|{}\n", if random.random_bool(0.3) { "" } else { &value })
        };
        std::fs::write(dir.path().join("records"), String::from_iter((0..100).map(|_| record()))).unwrap();
        let offset = shell.run("send r < records; kcat -b $KAFKA -C -t r -o -1 -eq -f '%o'; echo\n");
        client.row(&format!("SELECT weir.wait_for('r', 0, {})", offset.trim()));
    };
    let (mut client, count) = (connect(&mut shell), setting("WEIR_LOOKUPS", 800) / 200 + 30);
    let (counts, sums) = ("n, at", "word, n");
    for _ in 0..3 {
        send(&mut shell, &mut client, &mut random);
        for table in [("one", counts), ("other", sums), ("latest", "id")] {
            compare(&mut client, &mut random, table, count);
        }
    }
    assert!(lookups(&mut client) > 4 * count);
    let (by_n, by_id) = ("SELECT * FROM one WHERE n = 1", "SELECT word FROM latest WHERE id = 1");
    let before = [by_n, by_id].map(|sql| client.query(sql));
    succeed(&dir, "epoch keep before --dir data");

    write_job("other", "one", "");
    succeed(&dir, "upgrade --dir data --job job.sql --drop latest");
    let started = Instant::now();
    while client.query("SELECT ids FROM one").error.is_some() || client.query("TABLE other").error.is_some() {
        assert!(started.elapsed() < Duration::from_secs(120), "the upgrade has not ended");
        std::thread::sleep(Duration::from_millis(100));
    }
    let mut check = |shell: &mut Shell, client: &mut Client| {
        send(shell, client, &mut random);
        assert_eq!(client.query(by_n).columns, client.query("TABLE one").columns);
        client.fails(by_id, "42P01");
        for table in [("other", counts), ("one", sums)] {
            compare(client, &mut random, table, count);
        }
        client.rows("SET weir.epoch = 'before'");
        assert_eq!([by_n, by_id].map(|sql| sorted(client.query(sql))), before.clone().map(sorted));
        client.rows("RESET weir.epoch");
    };
    check(&mut shell, &mut client);

    shell.run("weir backup --dir data --to copy\n");
    let offset = "SELECT max(next_offset) FROM epoch_offsets";
    let lost = client.row(offset);
    shell.run("send r < records; weir down --dir data; rm -r data; weir restore --dir data --from copy --machines 1\n");
    let mut client = connect(&mut shell);
    check(&mut shell, &mut client);
    client.fails(&format!("SELECT weir.wait_for('r', 0, {lost})"), "72000");
    client.fails("SELECT weir.wait_for('r', 1, 0)", "22023");
}

#[test]
fn names_mean_what_they_do_on_the_general_path() {
    let fixture = Fixture::small();
    let (mut client, meter) = (fixture.client(), fixture.current(2)[7].id);
    let sql = format!("SELECT readings FROM held WHERE meter = {meter}");
    assert_eq!((client.row(&sql), lookups(&mut client)), ("3".into(), 1));
    client.rows("SET search_path = pg_catalog");
    client.fails(&sql, "42P01");
    client.rows(&format!("RESET search_path; CREATE TEMP TABLE held AS SELECT {meter} AS meter, 9 AS readings"));
    assert_eq!(client.row(&sql), "9");
    client.rows("DROP TABLE held");
    assert_eq!(client.row(&format!("SELECT user FROM held WHERE meter = {meter}")), "weir");
    client.fails(&format!("SELECT other.readings FROM held WHERE meter = {meter}"), "42P01");
    client.fails(&format!("SELECT nothing FROM held WHERE meter = {meter}"), "42703");
    assert_eq!(client.rows(&format!("SELECT readings FROM held_changes WHERE meter = {meter}")), ["3"]);
    assert_eq!((client.row(&sql), lookups(&mut client)), ("3".into(), 2));
}

#[test]
fn values_in_parentheses_or_in_a_call_of_cast_take_the_short_path_too() {
    let fixture = Fixture::small();
    let (mut client, meter) = (fixture.client(), fixture.current(2)[7].id);
    let spellings = ["('?'::int8)", "('?')::int8", "(?)", "CAST('?' AS bigint)", "(CAST('?' AS int8))"];
    for (done, spelling) in (1..).zip(spellings) {
        let [meter, offset] = [meter, 199].map(|number| spelling.replace('?', &number.to_string()));
        let sql = format!("SELECT readings FROM held WHERE meter = {meter} ORDER BY readings, readings DESC");
        assert_eq!((client.row(&sql), lookups(&mut client)), ("3".into(), done));
        assert_eq!(client.row(&format!("SELECT weir.wait_for(('readings'), ('0'::int4), {offset})")), "2");
    }
    assert_eq!(client.row(&format!("SELECT readings FROM held WHERE meter = ({meter} - 1) + 1")), "3");
    assert!(client.query("SELECT readings FROM held WHERE meter = CAST(1)").error.is_some());
}

#[test]
fn thousands_of_connections_share_a_backend_and_none_sees_an_old_epoch() {
    let mut fixture = Fixture::small();
    let mut clients = Vec::from_iter((0..5000).map(|_| fixture.client()));
    // Every third epoch leaves this key alone.
    let meter = fixture.current(2)[2].id;
    let ask = format!("SELECT epoch FROM held WHERE meter = {meter}\0");
    clients.iter_mut().for_each(|client| client.send('Q', ask.as_bytes()));
    assert!(clients.iter_mut().all(|client| client.answer().rows == ["2"]));
    assert_eq!(fixture.backends().len(), 1);

    let (early, late) = clients.split_at_mut(2500);
    early
        .iter_mut()
        .for_each(|client| client.send('Q', format!("SELECT weir.wait_for('readings', 1, 250); {ask}").as_bytes()));
    fixture.commit();
    late.iter_mut().for_each(|client| client.send('Q', ask.as_bytes()));
    assert!(late.iter_mut().all(|client| client.answer().rows == ["3"]));
    assert!(early.iter_mut().all(|client| client.answer().rows == ["3", "3"]));
}

#[test]
fn wait_for_returns_once_an_epoch_covers_the_record_and_says_if_none_will() {
    let mut fixture = Fixture::small();
    let (mut client, mut held) = (fixture.client(), fixture.client());
    assert_eq!(client.row("SELECT weir.wait_for('readings', 0, 199)"), "2");
    let answer = client.query_with("SELECT weir.wait_for('readings', 1, $1) AS epoch", 0, "0");
    assert_eq!((answer.columns, answer.rows), (vec!["epoch 20 -1".to_owned()], vec!["2".to_owned()]));
    let next = "SELECT weir.wait_for('readings', 0, 200)";
    client.fails(&format!("SET statement_timeout = '300ms'; {next}"), "57014");
    held.rows("BEGIN; SELECT 1");

    client.send('Q', format!("BEGIN; {next}; SELECT max(epoch) FROM epochs; COMMIT\0").as_bytes());
    fixture.commit();
    assert_eq!(client.answer().rows, ["3", "3"]);
    assert_eq!(held.row("SELECT weir.wait_for('readings', 0, 199)"), "2");
    held.fails(next, "55000");
    client.fails(&format!("SET weir.epoch = 2; {next}"), "55000");

    for arguments in ["'nothing', 0, 0", "'readings', -1, 0", "'readings', 0, -1", "'readings', 'x', 0", "1, 0, 0"] {
        client.fails(&format!("SELECT weir.wait_for({arguments})"), "22023");
    }
    for sql in ["SELECT weir.wait_for('readings', 0)", "SELECT 1 + weir.wait_for('readings', 0, 0)"] {
        client.fails(sql, "0A000");
    }
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn lookups(client: &mut Client) -> u64 {
    client.row("SHOW weir.lookups").parse().unwrap()
}

fn random_rows(random: &mut StdRng, has_note: bool) -> [RowBuffer; 5] {
    let mut schemas = schemas();
    if has_note {
        schemas[2] = schemas[2].clone().nullable("note", ColumnType::Text);
    }
    let [mut bills, mut intervals, mut held, rejects, mut kinds] = schemas.map(RowBuffer::new);
    let hour = random.random_range(0..8);
    for _ in 0..random.random_range(1..600) {
        let (id, count) = (random.random_range(-5..200i64), random.random_range(0..4));
        let id = if id % 3 == 0 { id.wrapping_mul(0x2545_f491_4f6c_dd1d) } else { id };
        let (wide, narrow) = (random.random::<i64>(), i128::from(random.random::<i32>()));
        let mut bill = bills.upsert();
        bill.integer(id).integer(MONTH + hour / 3).integer(count).integer(wide);
        bill.numeric(narrow).numeric(i128::from(wide) << 40).finish().unwrap();
        let start = START + 900 * (4 * hour + random.random_range(0..6));
        intervals.upsert().integer(id).integer(start).integer(count).integer(wide >> 44).finish().unwrap();
        let mut row = held.upsert();
        row.integer(id).integer(count).integer(wide);
        if has_note {
            row.text(["", "a", "it's"][count as usize % 3]);
        }
        row.finish().unwrap();
        let mut row = kinds.upsert();
        row.text(&format!("ü {}", id % 40));
        if count == 0 {
            row.null().null().null().null().null().null().finish().unwrap();
        } else {
            row.integer(count).numeric(narrow).double(wide as f64).boolean(count == 1);
            row.timestamp(start * 1_000_000 + count).bytes(&wide.to_be_bytes()).finish().unwrap();
        }
    }
    [bills, intervals, held, rejects, kinds]
}

fn sorted(mut answer: Answer) -> Answer {
    answer.rows.sort();
    answer
}

/// Runs `count` random look-ups in a table with this `key`, and each again with an `OFFSET`, which only the general path has.
fn compare(client: &mut Client, random: &mut StdRng, (table, key): (&str, &str), count: u64) {
    let all = client.query(&format!("SELECT * FROM {table} ORDER BY {key}"));
    assert_eq!(all.error, None);
    let column = |text: &String| text.split(' ').next().unwrap().to_owned();
    let kind = |text: &String| text.split(' ').nth(1).unwrap().parse().unwrap();
    let columns = Vec::from_iter(all.columns.iter().map(|it| (column(it), kind(it))));
    let rows = Vec::from_iter(all.rows.iter().map(|row| Vec::from_iter(row.split('|'))));
    for _ in 0..count {
        let row = rows.choose(random).unwrap();
        let mut draft = Draft { random, columns: &columns, rows: &rows, row, parameters: Vec::new() };
        let (sql, is_ordered) = draft.query(table, key);
        let (parameters, is_binary) = (draft.parameters, random.random());
        let [short, general] = ["", " OFFSET 0"].map(|end| {
            let is_in_transaction = client.status != 'I';
            is_in_transaction.then(|| client.rows("SAVEPOINT s"));
            let answer = run(client, &format!("{sql}{end}"), &parameters, is_binary);
            is_in_transaction.then(|| client.rows("ROLLBACK TO s; RELEASE s"));
            if is_ordered { answer } else { sorted(answer) }
        });
        assert_eq!(short, general, "{sql} with {parameters:?}");
    }
}

/// Its type or 0, whether it is binary, and its value.
type Parameter = (u32, bool, Option<Vec<u8>>);

fn run(client: &mut Client, sql: &str, parameters: &[Parameter], is_binary: bool) -> Answer {
    if parameters.is_empty() && !is_binary {
        return client.query(sql);
    }
    let count = (parameters.len() as u16).to_be_bytes();
    let types = Vec::from_iter(parameters.iter().flat_map(|it| it.0.to_be_bytes()));
    let formats = Vec::from_iter(parameters.iter().flat_map(|it| [0, u8::from(it.1)]));
    let value = |it: &Parameter| match &it.2 {
        Some(value) => [&(value.len() as u32).to_be_bytes(), &value[..]].concat(),
        None => vec![255; 4],
    };
    let values = Vec::from_iter(parameters.iter().flat_map(value));
    client.send('P', &[format!("\0{sql}\0").as_bytes(), &count, &types].concat());
    client.send('B', &[&[0, 0], &count[..], &formats, &count, &values, &[0, 1, 0, is_binary.into()]].concat());
    client.send('D', b"P\0");
    client.send('E', &[0; 5]);
    client.pipeline(&[])
}

/// A look-up that is being drawn. Most of its values come from `row`, so that it finds something.
struct Draft<'a> {
    random: &'a mut StdRng,
    columns: &'a [(String, u32)],
    rows: &'a [Vec<&'a str>],
    row: &'a [&'a str],
    parameters: Vec<Parameter>,
}

impl Draft<'_> {
    /// With whether it orders its rows fully.
    fn query(&mut self, table: &str, key: &str) -> (String, bool) {
        let (from, prefix) = self.pick(&[("T", ""), ("T", ""), ("public.T", "T."), ("\"T\" AS t", "t."), ("T t", "")]);
        let (from, prefix) = (from.replace('T', table), prefix.replace('T', table));
        let mut outputs = Vec::from_iter(self.columns.iter().map(|(name, _)| format!("{prefix}{name}")));
        outputs.extend([format!("{prefix}*"), format!("{prefix}epoch AS other")]);
        outputs.shuffle(self.random);
        outputs.truncate(self.random.random_range(1..4));
        let is_comparable = |it: &usize| [INT8, INT4, TEXT, TIMESTAMPTZ].contains(&self.columns[*it].1);
        let comparable = Vec::from_iter((0..self.columns.len()).filter(is_comparable));
        let forms = [
            "= ?",
            "= ?",
            "IN (?, ?, ?)",
            "= ANY(#)",
            "= ANY(ARRAY[?, ?])",
            "< ?",
            "<= ?",
            "> ?",
            ">= ?",
            "BETWEEN ? AND ?",
        ];
        let mut conditions = Vec::new();
        for index in 0..self.random.random_range(1..4) {
            let column = if index == 0 { 0 } else { self.pick(&[comparable[1], self.columns.len() - 1]) };
            let column = if index == 2 { self.pick(&comparable) } else { column };
            let form = self.pick(if index == 0 || self.columns[column].1 == TEXT { &forms[..5] } else { &forms });
            let mut condition = format!("{prefix}{} ", self.columns[column].0);
            for sign in form.chars() {
                condition += &if "?#".contains(sign) { self.operand(column, sign == '#') } else { sign.into() };
            }
            conditions.push(if self.random.random_bool(0.1) { format!("({condition})") } else { condition });
        }
        conditions.shuffle(self.random);
        let mut sql = format!("SELECT {} FROM {from} WHERE {}", outputs.join(", "), conditions.join(" AND "));
        let is_ordered = self.random.random_bool(if self.columns[0].1 == TEXT { 0.1 } else { 0.5 });
        if is_ordered {
            let mut order = Vec::from_iter(key.split(", ").chain(["epoch"]));
            order.shuffle(self.random);
            let terms = order.iter().map(|name| format!("{prefix}{name}{}", self.pick(&["", " ASC", " DESC"])));
            sql += &format!(" ORDER BY {}", Vec::from_iter(terms).join(", "));
            sql += self.pick(&["", "", " LIMIT 1", " LIMIT 3", " LIMIT 0"]);
        }
        (sql, is_ordered)
    }

    fn operand(&mut self, column: usize, is_array: bool) -> String {
        let kind = self.columns[column].1;
        let mut text = self.value(column);
        if is_array {
            text = format!("{{\"{text}\",\"{}\"}}", self.value(column));
        }
        let (name, array) = match kind {
            TEXT => ("text", 1009),
            TIMESTAMPTZ => ("timestamptz", 1185),
            _ => self.pick(&[("bigint", 1016), ("int8", 1016), ("integer", 1007)]),
        };
        let cast = if self.random.random_bool(0.15) {
            format!("::{name}{}", if is_array { "[]" } else { "" })
        } else {
            String::new()
        };
        let number = text.parse::<i64>().ok().filter(|_| kind != TEXT);
        let parameter = match (self.random.random_range(0..10), number) {
            (0..3, Some(number)) => return format!("{number}{cast}"),
            (0..4, _) => return format!("'{}'{cast}", text.replace('\'', "''")),
            (4..6, _) => (0, false, Some(text.into())),
            _ if is_array => (array, false, Some(text.into())),
            _ if self.random.random_bool(0.02) => (kind, false, None),
            (6, Some(number)) if let Ok(number) = i16::try_from(number) => {
                (INT2, true, Some(number.to_be_bytes().into()))
            }
            (6..9, Some(number)) => (INT8, true, Some(number.to_be_bytes().into())),
            _ => (kind, false, Some(text.into())),
        };
        self.parameters.push(parameter);
        format!("${}{cast}", self.parameters.len())
    }

    fn value(&mut self, column: usize) -> String {
        let row = if self.random.random_bool(0.6) { self.row } else { self.rows.choose(self.random).unwrap() };
        match (row[column], self.columns[column].1) {
            _ if self.random.random_bool(0.03) => self
                .pick(&["0", "", "9223372036854775807", "-9223372036854775808", "1.5", " 1", "2027-01-01 02:00"])
                .into(),
            ("NULL", TIMESTAMPTZ) => "1970-01-01 00:00:00+00".into(),
            ("NULL", kind) => if kind == TEXT { "" } else { "0" }.into(),
            (text, _) => text.into(),
        }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self.random).unwrap()
    }
}
