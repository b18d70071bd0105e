//! A job whose records cannot be sent between workers. A test shows that `weir up` says so.

#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(untagged)]
enum Amount {
    Cents(u64),
}

fn main() -> std::process::ExitCode {
    weir::main(|pipeline| {
        let records = weir::log::read(pipeline, "in", |_| (0u64, weir::Opaque(Amount::Cents(1))));
        drop(records.key_by(|record| record).into_stream());
    })
}
