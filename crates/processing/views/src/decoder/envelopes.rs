//! Kafka Connect and Debezium can wrap a row in an *envelope*. Read as a row, an envelope would have only `NULL`s.

const STEP: &str = "See \"Envelopes\" in the changelog of 0.4.0";

/// Refuses a record with these `members` if it is an envelope, unless the source `has_column` for a part of that.
pub(super) fn check<'a>(
    members: impl Iterator<Item = &'a str> + Clone,
    has_column: impl Fn(&str) -> bool,
) -> Result<(), String> {
    let has = |name: &str| members.clone().any(|member| member == name);
    let reads = |names: &[&str]| names.iter().any(|name| has_column(name));
    if members.clone().count() == 2 && has("schema") && has("payload") && !reads(&["schema", "payload"]) {
        return Err(format!(
            "is an envelope with \"schema\" and \"payload\", and not a row. Set the converter's schemas.enable=false, or \
             give the source a column payload JSONB. {STEP}"
        ));
    }
    if has("op") && (has("before") || has("after")) && !reads(&["op", "before", "after"]) {
        return Err(format!(
            "is an envelope with \"op\" and \"before\" or \"after\", and not a row. Use Debezium's ExtractNewRecordState, or \
             give the source a column op TEXT. {STEP}"
        ));
    }
    Ok(())
}
