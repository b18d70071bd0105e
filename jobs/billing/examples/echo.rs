//! A job with no ledger: it copies the topic `in` to the topic `out`. A test starts a cluster with it.

use weir::topics::{Message, Topics};

fn echo(pipeline: &weir::Pipeline) {
    weir::log::read(pipeline, "in", |it| Message { key: it.key.map(Vec::from), value: it.value.map(Vec::from) })
        .write_to(Topics::new(pipeline).topic("out", |message: &Message| Ok(message.clone())));
}

fn main() -> std::process::ExitCode {
    weir::main(echo)
}
