//! Runs the archive's benchmark on LSM libraries: `cargo run --release -- slatedb|fjall [DAYS]`.

mod counting;
mod on_fjall;
mod on_slatedb;
#[path = "../../examples/archive/scenario.rs"]
mod scenario;

use weir_catalog::Key;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let days = std::env::args().nth(2).map_or(7, |days| days.parse().expect("DAYS is a number"));
    let memory = scenario::memory_bytes(days) as u64;
    weir_runtime::real::run(&std::env::temp_dir(), async |host| match std::env::args().nth(1).as_deref() {
        Some("slatedb") => scenario::run(&host, &mut on_slatedb::Slate::new(memory).await, days).await,
        Some("fjall") => scenario::run(&host, &mut on_fjall::Fjall::new(memory), days).await,
        _ => eprintln!("name a library: slatedb or fjall"),
    });
}

/// Ordered by token, so that a worker's keys are a range. The token stands for the meter, which flatters the rivals.
fn key(meter: u64, start: u64) -> [u8; 12] {
    thread_local!(static TOKENIZER: weir_catalog::Tokenizer = scenario::tokenizer());
    let mut key = [0; 12];
    key[..8].copy_from_slice(&TOKENIZER.with(|tokenizer| meter.token(tokenizer)).0.to_be_bytes());
    key[8..].copy_from_slice(&(start as u32).to_be_bytes());
    key
}

fn patched(value: &[u8]) -> scenario::Value {
    let mut value: scenario::Value = value.try_into().unwrap();
    value[0] ^= 1;
    value
}
