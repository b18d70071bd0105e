//! Run it with `NEXMARK_QUERY=q5 weir up --dir D --job target/release/weir-nexmark`.

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: weir::Allocator = weir::Allocator;

fn main() -> ExitCode {
    match std::env::var("NEXMARK_QUERY").unwrap_or_default().parse::<weir_nexmark::Query>() {
        Ok(query) => weir::main(move |pipeline| query.lay_out(pipeline)),
        Err(error) => {
            eprintln!("error: set NEXMARK_QUERY: {error}");
            ExitCode::FAILURE
        }
    }
}
