//! A list of the HTTP requests that go to a bucket, which is what a cloud charges for.

use std::fs::File;
use std::io::Write;
use std::sync::LazyLock;

use object_store::client::HttpRequest;

use crate::logs::NODE_VARIABLE;

/// Names a file to which each process adds a line for each request to a bucket, before it sends that.
///
/// A line has the process, like `worker-0`, the kind of request, like `PUT`, the length of its body, and its path.
/// The file grows without end, so this is for benchmarks. See `journal/counting-cost.md`.
pub const BUCKET_REQUESTS_VARIABLE: &str = "WEIR_BUCKET_REQUESTS";

/// With this process's name.
static LIST: LazyLock<Option<(File, String)>> = LazyLock::new(|| {
    let file = File::options().append(true).create(true).open(std::env::var_os(BUCKET_REQUESTS_VARIABLE)?);
    let file = file.inspect_err(|error| tracing::warn!("cannot open {BUCKET_REQUESTS_VARIABLE}: {error}")).ok()?;
    Some((file, std::env::var(NODE_VARIABLE).unwrap_or_else(|_| "machine".into())))
});

/// A listing is a GET and a deletion a POST, but they are priced otherwise.
pub(super) fn kind_of(request: &HttpRequest) -> &str {
    let has = |wanted| request.uri().query().is_some_and(|query| query.split('&').any(|it| it == wanted));
    match request.method().as_str() {
        "GET" if has("list-type=2") => "LIST",
        "POST" if has("delete") || has("delete=") => "DELETE",
        method => method,
    }
}

/// One write adds the line, so those of several processes do not mix.
pub(super) fn note(request: &HttpRequest) {
    let Some((file, process)) = &*LIST else { return };
    let line = format!("{process} {} {} {}\n", kind_of(request), request.body().content_length(), request.uri().path());
    if let Err(error) = (&*file).write_all(line.as_bytes()) {
        tracing::warn!("cannot write to {BUCKET_REQUESTS_VARIABLE}: {error}");
    }
}
