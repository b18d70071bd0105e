//! What a coordinator checks and creates before the job runs.

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use weir_catalog::incarnations::{Gaps, LogGap};
use weir_ledger::TableSchema;

use crate::names::{Owner, array, list, private_schema, quote};
use crate::readiness;
use crate::session::Session;
use crate::tables::{self, View};

/// Schemas that were made by 0.1.0 lack these tables.
const GAPS: &str = include_str!("gaps.sql");

/// Refuses a server on which the promises could not be kept.
pub(crate) async fn check_server(session: &Session, workers: usize) -> Result<()> {
    let rows = session
        .run("SHOW max_prepared_transactions; SHOW fsync; SHOW server_encoding; SHOW transaction_read_only")
        .await?;
    let [prepared, fsync, encoding, read_only] = [0, 1, 2, 3].map(|row| rows[row][0].as_str());
    ensure!(read_only == "off", "the server takes no writes: name the primary, and not a standby");
    ensure!(
        prepared.parse::<usize>()? >= workers.max(1),
        "max_prepared_transactions is {prepared}, and the job needs one for each worker: set it to {workers} or more \
         in postgresql.conf, and restart the server"
    );
    ensure!(fsync == "on", "fsync is off, so a power cut would lose what was committed: turn it on");
    ensure!(encoding == "UTF8", "the database's encoding is {encoding}, which cannot hold all text: use one in UTF8");
    Ok(())
}

/// Creates the sink's own tables, unless they exist. If two race, one fails, and finds them at its next try.
pub(crate) async fn claim_schema(session: &Session, schema: &str, owner: &Owner) -> Result<()> {
    if let Some(claim) = missing_claim(session, schema, owner).await? {
        session.run(&claim).await?;
    }
    Ok(())
}

/// The statements that create the sink's own tables, unless those exist.
async fn missing_claim(session: &Session, schema: &str, owner: &Owner) -> Result<Option<String>> {
    let private = private_schema(schema);
    let found =
        format!("SELECT to_regclass('{private}.job'), to_regnamespace('\"{schema}\"'), to_regnamespace('{private}')");
    let found = session.run(&found).await?.remove(0);
    // `IF NOT EXISTS` would need the right to create schemas, even if an administrator has made both.
    let missing = [schema, &private].into_iter().zip(&found[1..]).filter(|(_, found)| found.is_empty());
    let schemas: String = missing.map(|(name, _)| format!("CREATE SCHEMA \"{name}\";")).collect();
    let setup = concat!(
        include_str!("setup.sql"),
        include_str!("undecided.sql"),
        include_str!("counts.sql"),
        include_str!("gaps.sql")
    );
    let setup = setup.replace("{schema}", schema).replace("{owner}", &owner.to_string());
    let views: String = View::of_epochs().iter().map(|view| view.create(schema)).collect();
    Ok(found[0].is_empty().then(|| schemas + &setup + &views))
}

/// Fails if the schema is another cluster's, or if it or one of `tables` could not be made. Changes nothing.
///
/// Only the server knows all its reasons, such as a name that is taken or a missing right. So it makes them on trial.
pub(crate) async fn check_schema(
    session: &Session,
    schema: &str,
    owner: &Owner,
    tables: &[Arc<TableSchema>],
) -> Result<()> {
    let (claim, mut known) = (missing_claim(session, schema, owner).await?, Vec::new());
    if claim.is_none() {
        session.run(&format!("SELECT check_fence(job, '{owner}', fence) FROM job")).await?;
        readiness::rehearse(session).await?;
        known = session.run(KNOWN_TABLES).await?;
    }
    let trial: String =
        claim.into_iter().chain([GAPS.to_owned()]).chain(declarations(schema, tables, known)?).collect();
    session.run(&format!("BEGIN; {trial} ROLLBACK")).await.map(drop)
}

/// Whether the sink's own tables exist.
pub(crate) async fn is_claimed(session: &Session, schema: &str) -> Result<bool> {
    Ok(!session.run(&format!("SELECT to_regclass('{}.job')", private_schema(schema))).await?[0][0].is_empty())
}

/// Copies `gaps`, after the fence. Takes out the rows of any other restore, which has never published an epoch here.
pub(crate) async fn note_gaps(session: &Session, gaps: &Gaps) -> Result<()> {
    session.run(GAPS).await?;
    if !gaps.epochs.is_empty() {
        let nexts = array("bigint", gaps.epochs.iter().map(|gap| gap.next.0));
        let note = format!(
            "INSERT INTO lost_epochs SELECT unnest({nexts}) - 1 ON CONFLICT DO NOTHING;
            DELETE FROM log_gaps WHERE epoch <> ALL ({nexts}) AND epoch > (SELECT coalesce(max(epoch), 0) FROM epochs)"
        );
        session.run(&note).await?;
    }
    session.run(&listing_of(&gaps.offsets)).await.map(drop)
}

/// The statement that adds to `log_gaps` those of `gaps` that it lacks. It is empty if there are none.
pub(crate) fn listing_of(gaps: &[LogGap]) -> String {
    let rows = list(gaps.iter().map(|LogGap { topic, partition, first_offset, next_offset, epoch }| {
        format!("({}, {partition}, {first_offset}, {next_offset}, {})", quote(topic), epoch.0)
    }));
    if gaps.is_empty() { rows } else { format!("INSERT INTO log_gaps VALUES {rows} ON CONFLICT DO NOTHING;") }
}

/// Once epochs are lost, replaces the views of `tables` that would not tell their readers.
pub(crate) async fn tell_of_losses(session: &Session, schema: &str, tables: &[Arc<TableSchema>]) -> Result<()> {
    let unaware = format!(
        "SELECT relname FROM pg_class WHERE EXISTS (SELECT FROM lost_epochs)
        AND relnamespace = to_regnamespace('\"{schema}\"') AND relkind = 'v' AND NOT EXISTS (
            SELECT FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
            WHERE ev_class = pg_class.oid AND refclassid = 'pg_class'::regclass AND refobjid = 'lost_epochs'::regclass
        )"
    );
    let unaware = session.run(&unaware).await?;
    let views = tables.iter().map(|table| View::of_changes_after_loss(table));
    for view in views.filter(|view| unaware.iter().any(|row| row[0] == view.name)) {
        session.run(&view.replace(schema)).await?;
    }
    Ok(())
}

/// Makes again the views that somebody has dropped, and their schema. The tables behind them have lost nothing.
///
/// They get no grants. The server keeps no trace of those that they had last, and any others might be too many.
/// Says whether any view was missing.
pub(crate) async fn restore_views(session: &Session, schema: &str, tables: &[Arc<TableSchema>]) -> Result<bool> {
    let make = async |creation: String, object: String, rights: String| {
        let revoke = include_str!("revoke.sql").replace("{object}", &object).replace("{rights}", &rights);
        session.run(&(creation + &revoke)).await?;
        tracing::warn!(
            "{object} was dropped, and has been made again without its grants: give its readers those again"
        );
        anyhow::Ok(())
    };
    let namespace = format!("to_regnamespace('\"{schema}\"')");
    if session.run(&format!("SELECT {namespace}")).await?[0][0].is_empty() {
        let (object, rights) =
            (format!("SCHEMA \"{schema}\""), format!("SELECT nspacl FROM pg_namespace WHERE oid = {namespace}"));
        make(format!("CREATE {object};"), object, rights).await?;
    }
    let present = session.run(&format!("SELECT relname FROM pg_class WHERE relnamespace = {namespace}")).await?;
    let known = session.run(KNOWN_TABLES).await?;
    let made = tables.iter().filter(|table| matches!(is_new(table, &known), Ok(false)));
    let views = made.flat_map(|table| View::of(table)).chain(View::of_epochs());
    let missing = Vec::from_iter(views.filter(|view| !present.iter().any(|row| row[0] == view.name)));
    for view in &missing {
        let object = format!("\"{schema}\".\"{}\"", view.name);
        let rights = format!("SELECT relacl FROM pg_class WHERE oid = to_regclass('{object}')");
        make(view.create(schema), object, rights).await?;
    }
    Ok(!missing.is_empty())
}

/// Has the server refuse to drop the views of `tables` and of the epochs, unless it is told to `CASCADE`.
pub(crate) async fn guard_views(session: &Session, schema: &str, tables: &[Arc<TableSchema>]) -> Result<()> {
    let views = tables.iter().flat_map(|table| View::of(table)).chain(View::of_epochs());
    let views = array("text", views.map(|view| quote(&view.name)));
    session.run(&include_str!("guard.sql").replace("{schema}", schema).replace("{views}", &views)).await.map(drop)
}

/// Creates the tables that are new. It touches no other, since that would wait for readers and prepared transactions.
pub(crate) async fn declare(session: &Session, schema: &str, tables: &[Arc<TableSchema>]) -> Result<()> {
    for declaration in declarations(schema, tables, session.run(KNOWN_TABLES).await?)? {
        session.run(&declaration).await?;
    }
    // The merge of 0.2.0 does not tell the rows of two partitions apart.
    let unfit = "SELECT name FROM tables, pg_class, pg_proc WHERE relkind = 'p' AND prosrc NOT LIKE '%.tableoid%'
        AND pg_class.oid = to_regclass(name || '_changes') AND pg_proc.oid = to_regproc(name || '_merge')";
    for row in session.run(unfit).await? {
        let Some(table) = tables.iter().find(|table| table.name == row[0]) else { continue };
        session.run(&tables::merge_function(table)).await?;
    }
    Ok(())
}

/// The statements that create each of `tables` that is not `known`.
fn declarations(schema: &str, tables: &[Arc<TableSchema>], mut known: Vec<Vec<String>>) -> Result<Vec<String>> {
    let mut declarations = Vec::new();
    for table in tables {
        if is_new(table, &known)? {
            let (name, definition) = (&table.name, tables::definition(table));
            let entry = format!("INSERT INTO tables VALUES ('{name}', {}, {})", quote(&definition), table.is_keyed());
            declarations.push(format!("{entry}; {}", tables::create(schema, table)));
            known.push(vec![name.clone(), definition]);
        }
    }
    Ok(declarations)
}

const KNOWN_TABLES: &str = "SELECT name, definition FROM tables";

/// Refuses a table that is not valid, or that is `known` as another.
fn is_new(table: &TableSchema, known: &[Vec<String>]) -> Result<bool> {
    let name = &table.name;
    table.validate().map_err(|problem| anyhow!("the table `{name}` is not valid: {problem}"))?;
    let Some(row) = known.iter().find(|row| row[0] == *name) else { return Ok(true) };
    let definition = tables::definition(table);
    ensure!(
        row[1] == definition,
        "the table `{name}` exists as ({}), and the job declares ({definition}). Give the new one another name",
        row[1]
    );
    Ok(false)
}
